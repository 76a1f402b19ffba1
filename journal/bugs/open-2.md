Status: fixed
Test: go test ./internal/services/gateway/intake ./internal/services/gateway/dispatch -run 'InstantPaymentWithAText'

# One text paid as an instant payment and as a deposit

**Found by** an audit of [sdk-instant](sdk-instant.md) and [desk-7](desk-7.md). On the real programs, `trestle deposit --ref` within a block of the instant request paid 600 for 300, three times of three.

**Cause.** Brindle recorded the text of an instant payment, and Ashgrove that of a deposit. Each sender looked at the other ledger first, and neither look could see a transaction that was in no block.

**Fix.** An instant payment cannot have a text, so Ashgrove alone decides a deposit's. The gateway refuses a new key with 400, and a chain's `Check` refuses the order. See [one-ledger-per-text.md](../one-ledger-per-text.md).

**At an upgrade.** A stored key is answered as before. A payment in a batch is made. A queued one fails with `invalid_reference`, unless its text has made it already. Every client still finds a text that was paid instantly.
What a batch from before the upgrade can still do is [open-2b](open-2b.md).

**Test.** Both fail without the fix.

**Cost.** An instant payment is paid once by its idempotency key alone.
