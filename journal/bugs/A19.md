Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestEarlyReleaseInTheMonitorsAbsenceIsReported|TestLossSmallerThanAGiftFromTheSameAbsenceIsFound|TestLossInPrunedBlocksIsSuspectedFromTheTokensLogs)$'

# Early releases and small losses went unseen after an absence

**How it showed.** A burn that was released on 2 of its 6 confirmations while the monitor was down was never reported. After a
wipe, a drain of 10 behind a gift of 1,000 was not seen.

**Cause.** A release was dated by the block that made it final, which is later than any burn waits. The backing was compared only
at the head.

**Fix.** A release that is early by its own block's timestamp raises `suspicious`. The backing is compared in every missed block,
and a loss pauses; where that state is pruned, the token's logs raise `suspicious`.

**Test.** The first test fails without that alert, and the second when missed blocks are not read, each after a restart and after
a wipe.

**Cost.** The early release is reported and not paused, which is all that the ledgers allow: see [monitor-5](monitor-5.md).

**Tried against it.** Pruned nodes, paid debts, and a gift in the loss's own block, which became [monitor-1](monitor-1.md).
A second reading ran the tests, and agrees that the row is fixed: it asked that both cases be seen, as far as the ledgers allow.
