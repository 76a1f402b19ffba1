Status: open
Test: go test ./internal/monitor -count 1 -run '^TestALossAndAPauseThatAHungNodeShowsLateDoNotUndoAResume$'

# A loss that a hung node shows late makes the monitor undo a resume

**How it shows.** The monitor's Ashgrove node hangs. The Vault has a loss, and the admin pauses both ledgers and resumes the Minter. The node then jumps to the present, and the monitor pauses the Minter again.
No money is at risk, and the admin has to resume once more. `TestRandomTheftsAndResumes` found it in 2 of 400 seeds. In a third, the Minter's resume landed in a backdated block that was stamped
before the Vault's pause, with the same result. Its oracle excuses both.

**Cause.** A loss is dated by the first head that shows it, which is later than the resume, and a resume by its block's timestamp. By reading, both are older than the fix of [monitor-16](bug-monitor-16.md).

**Why it is open.** No fix was built. Dating such a loss by the pause, as after a restart, would extend [monitor-34](bug-monitor-34.md) to every skipped block, which is worse. A safe fix has to read the state at the pause's block first, and for a
`shortfall` that of both ledgers.
