Status: fixed
Test: go test ./cmd/trestle -run 'TestACellOfAPayrollsResults|TestCancelFailsForARow'

# `cancel` said `cancelled`, and the row was paid

**How it showed.** An independent test of the clients. A reference was copied from a results file, with its apostrophe. Or the row was in a gateway's queue, and the user cancelled with their own key.

**Cause.** `pay` drops the apostrophe, and `cancel` kept it. And a cancellation binds only one account in one direction.

**Fix.** `cancel` and `references` take such a text both as it is and as a payroll reads it. `cancel` reads this machine's results files, and exits 3 if they show the row under another payer. It always says whom it binds.

**Test.** Each fails with its half undone. The first case passes on the real programs; the second was run only as the test.

**Cost.** A second cancellation for such a text. A machine with no record of the payroll cannot know its payer.
