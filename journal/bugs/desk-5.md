Status: fixed
Test: go test ./internal/tools/payroll -run TestARefusalDoesNotFailARow

# A row that its own run had queued became `failed`, and was paid twice

**Found by** an independent test of the clients. The API key lost the scope `pay` during the run. Another payer then took the row over.

**Cause.** The fix of [use-4](use-4.md) counted earlier runs and unanswered requests as attempts, and not a request that the gateway had taken.

**Fix.** That counts too, so the row stays `pending`.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** None.
