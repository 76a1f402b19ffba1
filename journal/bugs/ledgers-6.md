Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^(TestSpendingAtOnceIsNeverRefusedAndThenIncluded|TestTransactionIsRefusedOnlyIfNoValidatorCanHoldIt|TestUsedNonceIsNoRefusalWhileAValidatorIsSilent)$'

# A refused transaction was included

**How it showed.** An account spent as soon as its node showed that it was funded. It was told `insufficient funds`, and the
transaction was included.

**Cause.** The validators learn of a block at different moments. One validator's refusal was passed on as final, while another
held the transaction.

**Fix.** Every validator is asked, even if the node's own pool refuses. A refusal is final only if all refuse. While they disagree
the node asks again, for 3 s, and then answers `too few validators answered`. One refusal need not be unanimous, since a silent
validator will read it from the log: a transaction that a reorg dropped.

**Test.** The first is the original case, and the second holds the validators apart with `lag`. Both failed before the fix.

**Cost.** While a validator is silent, any other refusal comes as `too few validators answered` with the reason appended, after
0.2 s if it is dead and 3 s if it is frozen.

**Tried against it.** A second reading broke an exception for a nonce that a majority said was used: a frozen leader alone knew of
the reorg that had freed it, and took the transaction after the client was told `nonce too low`. That is the third test, and the
exception is gone. The code that matches the appended reason by its text (`ethrpc`, `txmgr`, the sending loops of the Go client and
the SDK, the load) was only read: it changes a fee, or sends again, or goes on waiting.
A third reading read `decide` and the Go callers that match `nonce too low`, ran the tests under `-race`, and found nothing.
A fourth ran three ledgers of processes for 200 s each, under 168 random faults: kills, freezes, cuts, lag, wiped and old disks, restarts of all nodes, and reorgs, some to a shorter branch. Accounts spent around the moment
of their funding, half of them with two rivals for one nonce. None of 15,328 refused transactions was included. Each of 60,405 accepted ones was, or else its sender's rival (533). 700 ran out of work, and every node followed.
