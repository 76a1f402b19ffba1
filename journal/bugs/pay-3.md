Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatTakesOver

# A paid row that took a deleted row's number was paid again

**How it showed.** An independent test of the clients. A failed row was deleted, and a formula renumbered the rest. A row of 900 paid 1,800.

**Cause.** An earlier row was known by its reference alone.

**Fix.** It is known by its reference, recipient and amount together.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
