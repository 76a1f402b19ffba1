Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestATheftInTheLastBlockBeforeAStallPausesTheVault|TestACoveredLossInTheLastBlockBeforeAStallPausesTheVault)$'

# A theft in a backdated block left the Vault running while Brindle stalled again

**How it showed.** The admin pauses and resumes the Vault during a stall of Brindle. The sequencer makes one backdated block, with a forgery, and stalls again. The monitor raised `incident`,
and the Vault was still running 30 s later.

**Cause.** Only a later timestamp, or a pause, of the robbed ledger could show that the Vault's resume was no answer ([monitor-14](monitor-14.md), [monitor-16](monitor-16.md)). Both need another block.

**Fix.** The resume is no answer either if the robbed ledger runs, and has been resumed from the pause that it names, or it names none.

It is not enough that the ledger runs at the named height, since a lagging node may be showing an orphaned branch. `TestAnOrphanedBranchWithoutThePauseDoesNotUndoAResume` guards that.

**Test.** It failed without the fix.

**Cost.** By reading, a resume that names no pause is undone as soon as a lagging node shows a finding on the other ledger. Before, that happened when it showed the pause.

**Tried against it.** The monitor's tests, and 1,000 seeds of `TestRandomTheftsAndResumes`.

A second reading saw the test fail without the fix. The old bug remained if a reorg had removed the named pause ([monitor-60](monitor-60.md), [monitor-36](monitor-36.md)).
By reading, the new condition undoes a resume that names a pause needlessly only if a lagging node shows an orphaned branch with a later resume, much as in [monitor-35](monitor-35.md).

The fix of monitor-36 now pauses for this forgery too, so it is `TestACoveredLossInTheLastBlockBeforeAStallPausesTheVault` that fails without this one.
