Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAMonitorThatStartsBeforeANodeUndoesNoResume$'

# A monitor that started before its node undid the admin's resume

**Found by** an independent test of the core.

**How it showed.** After an `unverified` pause and a resume, the monitor started 8 s before its Ashgrove node, and paused the Minter again. No alert was left firing.

**Cause.** A remembered `unverified` finding stood until both ledgers had been read.

**Fix.** A later resume of its end drops that finding, and it pauses nothing until that end has been read. The original case passes now.

**Cost.** A monitor that restarts between its two pauses does not pause the source's end while the inbox's node is down.
