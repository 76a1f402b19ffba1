Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAPauseThatWasLostLongAgoHidesNoLaterTheft|TestAFailedReadAfterItsBackdatedPauseDoesNotLeaveTheVaultRunning)$'

# A monitor did not credit its own backdated pause, and left the other ledger running

**How it showed.** The history of [monitor-14](monitor-14.md), in two more cases. In one, a pause of the Minter for an earlier incident had been lost, and the
admin had resumed only the Vault. In the other, one read failed just as the monitor's pause landed.

**Cause.** The fix of [monitor-18](monitor-18.md) dated every later pause by the lost one. And the monitor asked only once whether a pause was its own.

**Fix.** It forgets a pause that it no longer sends, once a block that is stamped a minute later shows the ledger running. It repeats the read until it succeeds.

**Test.** One for each case. Both failed before the fix.

**Cost.** If such a pause lands after all, and the node lags past a further theft and the other ledger's resume, the admin has to resume once more ([monitor-23](monitor-23.md)).

**Tried against it.** The tests of lagging, restarted and wiped monitors around a resume.
A further reading reproduced that cost, as monitor-23. The fix of [monitor-16](monitor-16.md) has replaced this one, and the tests remain.
