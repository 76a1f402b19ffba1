Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentSaysWhyItIsSentAgainAfterAReorg

# A payment that reorgs kept dropping waited without a reason

**Found by** reading the following of batches, and shown by this test.

**Cause.** Only a carrier that could not send gave a `sending` payment a reason.

**Fix.** One that has left a block has `ledger_busy`, with a message that names the reorg, until it is in one again.

**Test.** It fails without the fix.

**Cost.** None.
