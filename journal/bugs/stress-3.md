Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestOnlyGasLimitsWhatIsSealedForALedgerThatKeepsUp

# A count of batches, and not gas, limited the deposits that a gateway sent

**Found by** sending 300 customers' deposits a second to 12 s blocks that had room for them. The gateway sent 100 a second. The treasury's own deposits stopped at 2,667 a second.

**Cause.** Sealing waited once 40 batches of 30 orders, or 64 of 500 deposits, were in no block. The bound is there so that a backlog stays cancellable while the ledger takes nothing, but it also applied while the ledger took everything.

**Fix.** Beyond that count, sealing waits only if a batch has missed its block by some seconds, or if the payments in flight would fill two blocks.
