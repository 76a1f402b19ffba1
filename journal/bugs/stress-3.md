Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestOnlyGasLimitsWhatIsSealedForALedgerThatKeepsUp

# A count of batches, and not gas, limited the deposits that a gateway sent

**Found by** sending 300 customers' deposits a second to 12 s blocks that had room for them. The gateway sent 100 a second. The treasury's own deposits stopped at 2,667 a second.

**Cause.** Sealing waited once 40 batches of 30 orders, or 64 of 500 deposits, were in no block. The bound is there so that a backlog stays cancellable while the ledger takes nothing, but it also applied while the ledger took everything.

**Fix.** Beyond that count, sealing waits only if a batch has missed its block by some seconds, or if the queue has had [its share of the blocks' gas](../gateway-under-load.md#when-a-ledger-is-full).

A second constant hid behind that one. An account ran 1,024 calls at a time, and a batch of 30 orders counted until it was final, which allowed 320 a second with eight confirmations. A call that is in a block no longer counts.
