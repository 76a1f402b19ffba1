Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestShorterBranchPausesNothing|TestBranchOneBlockShorterRaisesNoAlert)$'

# The monitor paused an honest bridge after a reorg to a shorter branch

**How it showed.** With its node 5 s behind, it never saw the block that had made a deposit final, and took the mint for
premature.

**Cause.** A later block at which an entry lacked confirmations counted as proof.

**Fix.** Too few confirmations are proof only if no assumed reorg could have made the entry final in time. A missing or different
entry still is. See [monitor-proof.md](../monitor-proof.md).

**Test.** Ten cases fail under the old rule. The simulation draws shorter branches and excuses no pause for one.

**Cost.** None on a ledger with slots, since [monitor-2](monitor-2.md).

**Tried against it.** Branches up to six blocks shorter, nodes up to 80 s behind, and a wipe afterwards.
A second reading ran the tests and 4,600 seeds of the simulation, and found nothing.
