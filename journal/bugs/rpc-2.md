Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^(TestADepositIsFoundWhenItsReceiptAndItsBlockAreTooLarge|TestEveryTransactionIsReadByChunksAsItsReceiptWouldBe)$'

# The client could not follow a transaction whose receipt was too large

**How it showed.** In a second reading of [rpc-1](rpc-1.md). Whoever relays a gasless payment can wrap it in a transaction that logs
more than a provider's 10 MB, or the client's 64 MiB. `Status` and `Wait` then answered "cannot tell" for as long as they used that node.

**Cause.** The client learns a transaction's transfers from its receipt, and no node gives a receipt in pages.

**Fix.** Without a receipt, the client takes the transaction's events from the bridge's logs of its block. If those are too large as well, it searches each lane
of the outbox, and of the inbox in each epoch, for the entries of that block, and reads them eight chunks at a time. The lanes' counts show that none is left out.
Payments of debts are paged by their serial numbers.
A transaction whose receipt is too large has not reverted, so one without such logs is said to have moved no transfer.

**Test.** The first test was an expected failure, and its node now refuses every query that names no chunk, serial number or repair. The second reads transactions of a random history
with crowded blocks, debts and repairs in that way, and compares them with their own logs.

**Cost.** Up to two more requests when no receipt can be read. In a block that is too large, also a search of each lane, with a number of look-ups that is logarithmic in the entries since.

**Tried against it.** That random history. Nodes that differ over a receipt were [rpc-6](rpc-6.md).
A second reading ran the second test on the code before the fix, where it fails, and read the search across repairs without finding a fault.
