Status: fixed
Test: go test ./internal/tools/payroll -run TestWhatAGatewayHasSpent

# A payroll over what was left of the key's daily limit was paid in part

**How it showed.** An independent test of the clients. The key had 1,000 left, and of rows of 900 and 800 one was paid.

**Cause.** The rows were compared with the whole limit.

**Fix.** `/v1/account` gives `spent_today`. Rows that the gateway already has are not counted again.

**Test.** It fails with the fix undone. The original case passes on the real programs.

**Cost.** Near the limit, a request for each row.
