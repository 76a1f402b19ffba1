Status: open
Test: go test ./internal/engine/sending -run TestAReferenceThatAFillerHasPaidIsNotCalledCancelled

# A reference can be called unused or cancelled although a filler has paid its recipient

**Found by** [trying fast deposits](../trying-fast-deposits.md). A filler paid a fast deposit, and a reorg dropped that deposit. `LookUp` and `Cancel` then gave the state of the home ledger, where the reference had paid nothing.

**Cause.** Both calls have only a reference, and the destination names a fill by the hash of its lot.

**Done so far.** They read the destination's recent `Filled` logs, and the calldata of the fills that still await their deposits. That has each lot's sender and first reference, from which a numbered one's follow. Such a reference is `filled`.
The answer has `may_be_filled` if the search did not reach back to the deployment, could not read a fill, or found a dropped batch of the sender's texts. The SDK does the same.

**What is left.** With that flag the state is still `unused` or `cancelled`, which a program that ignores the flag takes for "not paid". The test shows it for a batch's second text,
which nothing on the destination names.

| Also considered | Why not |
| --- | --- |
| Refuse to cancel a filled reference | Anyone can fill any lot for a cent, so a stranger could keep a signed order from being cancelled |
| An error, or another state, wherever it cannot tell | On an old bridge that is every deposit, also of senders who never send a fast one |

**Cost.** A look-up of an unpaid deposit reads 2,000 blocks of logs, and up to 64 transactions. A cancellation in Go reads up to 2,500,000 blocks, in 37 requests. On a busy or old bridge most answers have `may_be_filled`, and the sender must know whether it sent the deposit fast.
A cancellation still keeps the filler from being repaid.
