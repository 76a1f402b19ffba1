Status: open
Test: go test ./internal/services/gateway/treasury -run TestAPaymentWhoseCopyARepairVoidedSucceedsAgain

# After a recovery, a payment that had `succeeded` comes back as `voided`

**Found by** an independent test of the operator's tools. A deep reorg drops a payment that has succeeded, its batch runs again, and the repair voids that copy. After a loss it shows the copy's end, `void_paid`. The recipient is paid once, as both ends say.

**Cause.** An ended payment gets a note only if its batch runs again without it. The recovery finds the copy's tag, and nothing public records the earlier end.

**Left to try.** No fix has been built. After each repair the leader would have to note the ended payments of the rewound deliveries, which it no longer follows, and a note would have to outrank a found tag.
Showing every `void_paid` copy as `succeeded` would only move the change to payments that were shown as voided.
