Status: fixed
Test: go test ./internal/services/coordinator -run TestALyingNodeDoesNotStopDeliveriesToALedgerThatMakesNoEmptyBlocks

# On a ledger without empty blocks, one lying node keeps the standby from taking over

**Found by** an independent test of the fixes of [deliver-1](deliver-1.md) and [deliver-2](deliver-2.md), with both faults at once. Nothing was minted for 130 s.

**Cause.** Each probe's block gave 15 s on the true head, and the standby needed 25 s. The liar was then followed again, and its lower cursors ended the standby's deadlines.

**Fix.** A standby whose probe has brought the majority back takes over at once.

**Cost.** While that lie lasts beside a live leader, both send, and some batches revert.
