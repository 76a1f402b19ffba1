Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestAMovePausesNothing)$'

# A restart paused again for a handover that the admin had answered

**How it showed.** After a `bad_handover` and the admin's resume, every restart of the monitor paused the bridge again.

**Cause.** That it had been reported was kept only in memory.

**Fix.** It is saved with the bookmarks.

**Test.** It fails when the saved flag is not loaded.

**Cost.** None.

**Tried against it.** With an empty disk the state still shows stranded transfers, and the monitor pauses once more, as it does
for a shortfall.
A second reading ran the tests and read the fix, and found nothing.
