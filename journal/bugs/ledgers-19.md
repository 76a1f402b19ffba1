Status: fixed
Test: go test -C lab ./ledger/pool -count 1 -run '^TestNoTransactionIsLostByWaiting$'

# An accepted transaction was dropped after 30 minutes

**How it showed.** By reading the manual against the promise that no accepted transaction is lost, and then in the test. After a
halt or an outage of half an hour, the first block threw away everything that it had no room for. So did any block, to a transaction
whose missing nonce was slow to come.

**Cause.** The pool had a lifetime, by each node's own clock.

**Fix.** Nothing leaves the pool for its age. What the lifetime also cleared, a transaction that can no longer run, is found by
looking at its sender's account ([ledgers-3](ledgers-3.md)).

**Test.** It failed before the fix, with 0 of 2 transactions left.

**Cost.** A transaction behind a nonce that never comes waits for ever, and runs if that nonce does come: replace it to cancel it.
Such transactions can hold half of the pool, as they could before by being sent again, and more after reorgs.

**Tried against it.** A second reading found two ways in which transactions behind a gap kept out a pause, and now for good:
[ledgers-21](ledgers-21.md) and [ledgers-22](ledgers-22.md).
