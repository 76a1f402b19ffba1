Status: fixed
Test: go test ./internal/tools/payroll -run TestAStoppedRunThatTookOver

# A row that was taken from a gateway was refused to both payers

**Found by** an independent test of the clients' fixes. The new payer's run was stopped, and a reorg dropped its transaction. It came from the fixes of [wallet-1b](wallet-1b.md) and [teller-6](teller-6.md) together.

**Cause.** The new payer doubted the gateway again, and the gateway's run doubted the new payer's transaction.

**Fix.** A payer that has sent the row goes on. Its transaction is valid whether or not it is refused.

**Test.** It fails without the fix.

**Cost.** That includes rows that a killed run was only about to send.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. That stays true, so this fix is deleted.
