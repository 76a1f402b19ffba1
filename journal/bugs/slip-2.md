Status: fixed
Test: go test ./internal/services/gateway/intake ./internal/services/gateway/dispatch -run 'InstantPaymentWithAText'

# Look-ups called a treasury's text `cancelled` while Brindle could still pay it

**Found by** an independent test of the fixes to the clients. A `cancel` had timed out between the two ledgers, and the instant payment was then made.

**Cause.** The fix of [desk-7](desk-7.md) covered only the answer of `cancel` itself.

**Fix.** In the Go client, the SDK and the API, such a text is not `cancelled` until Brindle has used it up too. A deposit's refusal says to cancel it again, and not to rename it.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** A look at Brindle for a deposit's text that is cancelled.

**Since then.** [An instant payment can no longer have a text](open-2.md), so this fix is deleted. For a batch from before the upgrade, see [open-2b](open-2b.md).
