Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestDismissedMonitorAlertsAndSendsNothing|TestPausesThatFailOnlyOnTheLedgerCostLittle)$'

# A dismissed monitor spent its balance on pauses that reverted

**How it showed.** It quadrupled its bid in every block, up to its whole balance.

**Cause.** A pause that was included and reverted counted as one that had been passed over.

**Fix.** A pause that would revert is not sent. One that fails only on the ledger is retried at a quarter of the tip, and later
each time.

**Test.** The first test fails when the simulation's revert is ignored.

**Cost.** None.

**Tried against it.** Appointing the key again pauses within 2 s. A node whose estimate hides the failure costs under one coin in
three minutes.
A second reading ran the tests and read the fix, and found nothing.
