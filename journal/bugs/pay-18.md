Status: fixed
Test: go test ./internal/tools/payroll -run TestARowThatTakesOver

# A queued row that was renumbered was paid twice

**How it showed.** An independent test of the clients. A row was inserted above one that a gateway held. That row of 800 paid 1,600.

**Cause.** That of [pay-3](pay-3.md).

**Fix.** The same.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** None.
