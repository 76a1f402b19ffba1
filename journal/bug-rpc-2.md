Status: open
Test: go test ./client -count 1 -run '^TestADepositIsFoundWhenItsReceiptAndItsBlockAreTooLarge$'

# The client cannot follow a transaction whose receipt is too large

**How it showed.** In a second reading of [rpc-1](bug-rpc-1.md). Whoever relays a gasless payment can wrap it in a transaction that logs
more than a provider's 10 MB, or the client's 64 MiB. `Status` and `Wait` then answer "cannot tell" for as long as they use that node.
Nothing false is said, and signers, coordinators and the API's index read no stranger's receipt, so the transfer ends as usual.

**Cause.** The client learns a transaction's transfers from its receipt, and no node gives a receipt in pages.

**Fix.** In part. Without a receipt, the client takes the transaction's events from the bridge's logs of its block, so padding by another
contract does nothing. It is still open for a block whose logs of the bridge are too large as well, and for a padded transaction that has none.
A whole fix has to find the block's chunks in each lane, without the state of that block, and that was not built.

**Test.** It is expected to fail. `TestADepositIsFoundInATransactionWhoseReceiptIsTooLarge` is the first case, which failed before and now passes.

**Cost.** Up to two more requests when no receipt can be read.

**Tried against it.** Every use of a receipt in the Go code was read. Each treats the failure as an error, and none as a missing transaction.
A second reading followed a deposit to its end through three nodes that all refused its receipt. Nodes that differ in that were [rpc-6](bug-rpc-6.md).
