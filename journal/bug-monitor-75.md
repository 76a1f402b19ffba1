Status: open
Test: go test ./internal/monitor -count 1 -run '^TestAForgeryBelowAnUnseenPauseThatAForcedResumeNamesPausesTheVault$'

# A monitor that never saw the pause which a forced resume names can be late for a forgery below it

**How it shows.** The monitor is down while the Minter is paused and the Vault is resumed with `--force`. A reorg removes that pause, the new branch has a backdated forgery below its height, and Brindle stalls there.
`incident` fires, but the Vault runs until the branch reaches that height. By reading, the same goes for an early delivery, forced or not, and for a monitor whose node never showed the pause.
It was also seen in a monitor that had seen the pause, but restarted before its Ashgrove node, 40 s behind, had borne out the last mint.

**Cause.** The fix of [monitor-64](bug-monitor-64.md) needs to have seen the removed block. Without it, a lagging node shows the same for a forgery that the admin has accepted.

**Why it is open.** Two fixes were built, and dropped.

- Pausing in both cases cures this test, but undoes a forced resume after a forgery while a node lags. `TestAFindingFromBeforeItsOwnPauseDoesNotUndoAResume`, `TestAForgeryOnAShorterBranchThatWasSeenPausedDoesNotUndoAResume`
  and `TestRandomTheftsAndResumes` failed.
- Saving the last true cursors, and comparing their hash with the word, cures it too. But one honest mint between the monitor's stop and the pause brought it back, so it helps only on a quiet bridge.

The word could say that the cursors were true, but finding that out takes the audit which `--force` skips.
