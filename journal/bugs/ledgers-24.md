Status: fixed
Test: go test -C lab ./ledger/chain -count 1 -run '^TestTheDeadlinePartsASendersTransactionsOnlyIfTheyAreCostly$'

# A busy leader split a flood that fitted its block

**How it showed.** `TestFloodsEndBehindAProvidersLimits` failed in CI on an overloaded machine: "2000 transfers did not fit one block".
The flood is three transactions with 42,000,000 gas in all, for a block of 60,000,000. One block took the first two.

**Cause.** The leader stops filling after half a block time by the wall clock, so what fitted depended on how much CPU it got.
That run's logs for the block are lost. With a deadline of 10 ms, the same scenario failed with the same message. The limit on work has no
part in it: these transactions all succeeded, and are too small to be traced.

**Fix.** The deadline does not part a sender's consecutive transactions while together they need at most 60,000,000 gas, and have used no more
than a quarter of one transaction's work.

**Test.** With the deadline already past, a block takes all of a sender's cheap transactions, only some costly ones, and nobody else's.
Without the fix it took one. The scenario is unchanged, and with the fix it passed with the deadline of 10 ms.

**Cost.** A block can overrun its deadline by 60,000,000 gas of one sender's, where it could already by one transaction of 200,000,000.

**Tried against it.** The test's cases of much gas and much work. A split flood of over 60,000,000 gas still depends on the leader's speed,
and the fault's message now names `block_time`.
A second reading ran the test under `-race`, and read `Fill` for transactions that fail, have no sender or overflow the sum of gas. None gets past the limits, and a reorg's draft has no deadline.
