Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentWhoseCopyARepairVoidedSucceedsAgain

# After a recovery, a payment that had `succeeded` comes back as `voided`

**Found by** an independent test of the operator's tools. A deep reorg drops a payment that has succeeded, its batch runs again, and the repair voids that copy. After a loss it shows the copy's end, `void_paid`. The recipient is paid once, as both ends say.

**Cause.** An ended payment gets a note only if its batch runs again without it. The recovery finds the copy's tag, and nothing public records the earlier end.

**Fix.** No gateway need have run between the reorg and the loss, so only the company can know the first end. A void of a transfer that is older than the last recovery is therefore not shown as an end.
The payment is [in doubt](../payments-in-doubt.md), with the void in the list, and the operator settles it with the end that the company was told.

**Test.** Without the fix it ends as `voided`.
