Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestALossAndAPauseThatAHungNodeShowsLateDoNotUndoAResume$'

# A loss that a hung node shows late makes the monitor undo a resume

**How it shows.** The monitor's Ashgrove node hangs. The Vault has a loss, and the admin pauses both ledgers and resumes the Minter. The node then jumps to the present, and the monitor pauses the Minter again.
No money is at risk, and the admin has to resume once more. `TestRandomTheftsAndResumes` found it in 2 of 400 seeds. In a third, the Minter's resume landed in a backdated block that was stamped
before the Vault's pause, with the same result. Its oracle excuses both.

**Cause.** A loss is dated by the first head that shows it, which is later than the resume, and a resume by its block's timestamp. By reading, both are older than the fix of [monitor-16](monitor-16.md).

**Fix.** After skipped blocks, the monitor reads the state at the pause's block, and dates the loss by the pause if it was there already. It also does so if the resume is from among those blocks and names a
shortfall that covers the present one ([monitor-34](monitor-34.md)). Any other loss is dated by the head, as before. A shortfall that the Vault's resume names is not reported anew when a Brindle node shows its cause late.

**Test.** It was an expected failure. `TestAHungNodeUndoesAResumeOnlyForALossThatTheAdminHasNotSeen` has the loss before the pause, in it, and after the resume was prepared.

**Cost.** One more round trip before the other ledger's pause, if one jump of the head shows both a loss and a new pause.

**Tried against it.** See monitor-34. Dating every loss in skipped blocks by the pause was tried first, and dropped, since 3 of the 900 cases then had a late or missed pause.
The resume in a backdated block is cured only in part, in [monitor-63](monitor-63.md).
