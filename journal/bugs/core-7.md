Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestACoveredLossWithoutALogInAShortAbsenceIsFound)$'

# The last blocks of an absence were never replayed

**Found by** an independent test of the core services.

**How it showed.** During a restart of five blocks, dollars left the Escrow without a log, and a gift covered them. The monitor never noticed.

**Cause.** It queued only the blocks that had become final during its absence.

**Fix.** It notes the newest head whose parent it did not check, and queues each block up to there as it becomes final.

**Test.** It fails on 530cbd75, after a restart and after a lost node. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** After a start, a reorg or a skipped head, the books of up to 32 more blocks are read.
