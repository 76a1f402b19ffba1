Status: fixed
Test: go test ./internal/tools/payroll -run CorrectionIsQueued

# A row was `failed` while a gateway had a payment queued under its reference

**Found by** an independent reading of the clients. The row was cancelled in the gateway, corrected and run, and then changed back. The advice was to give it a new reference.

**Cause.** The row's idempotency key led to the cancelled payment, and nothing looked for a later one.

**Fix.** Before a cancelled row counts as failed, the run lists the gateway's payments with its reference, and follows one that may be paid.

**Test.** It fails without the fix.

**Cost.** One request for each cancelled row.
