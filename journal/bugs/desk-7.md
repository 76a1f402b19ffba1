Status: fixed
Test: go test ./internal/services/gateway/intake ./internal/services/gateway/dispatch -run 'InstantPaymentWithAText'

# An instant payment was made after `cancel` had called its reference `cancelled`

**Found by** an independent test of the clients. The batch waited while Brindle was halted.

**Cause.** A deposit's text was cancelled only on Ashgrove.

**Fix.** For an account that sends linked batches on Brindle, both clients cancel it there too, and report a payment that comes first.
For any other, they wait until its pending transactions there are in blocks, since one may be its first batch.
An SDK client without Brindle's transport asks the API, and does not confirm a treasury's cancellation. It cannot see a first batch that is in no block.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** A second transaction and wait for a treasury, which then cannot burn under that text either.
Another account's `cancel` is late while it has a transaction stuck on Brindle, and says so.

**Since then.** [An instant payment can no longer have a text](open-2.md), so this fix is deleted. For a batch from before the upgrade, see [open-2b](open-2b.md).
