Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAFindingFromBeforeItsOwnPauseDoesNotUndoAResume$'

# A monitor whose node lagged undid the admin's resume

**How it showed.** The fix of [monitor-14](monitor-14.md) caused it. A monitor whose Brindle node was 3 minutes behind paused both ledgers, and the admin resumed
the Vault. The node then showed a second theft from before the pause, and the monitor paused the Vault again.

**Cause.** Because the Minter's pause was its own, it took the Minter to have been running when each finding was made. It had sent that pause earlier, for the first.

**Fix.** Its own pause shows only that the ledger ran until the first pause since that ledger's last resume was sent.

**Test.** The first finding is on either ledger. Both cases failed before the fix.

**Cost.** None.

**Tried against it.** The tests of monitor-14, and of lagging, restarted and wiped monitors around a resume.
A further reading found that a pause which had been lost dated every later one ([monitor-20](monitor-20.md)).
The fix of [monitor-16](monitor-16.md) has replaced both, and the tests remain.
