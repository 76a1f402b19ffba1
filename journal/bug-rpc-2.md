Status: open
Test: go test ./client -count 1 -run '^TestADepositIsFoundInATransactionWhoseReceiptIsTooLarge$'

# The client cannot follow a transaction whose receipt is too large

**How it showed.** In a second reading of [rpc-1](bug-rpc-1.md). Whoever relays a gasless payment can wrap it in a transaction that logs
more than a provider's 10 MB, or the client's 64 MiB. `Status` and `Wait` then answer "cannot tell" for as long as they use that node.
Nothing false is said, and signers, coordinators and the API's index read no stranger's receipt, so the transfer ends as usual.

**Cause.** The client learns a transaction's transfers from its receipt, and no node gives a receipt in pages.

**Fix.** None yet, and none was built. The bridge's logs of that block would do against padding by another contract, but a block of many
deposits is too large as well. A whole fix has to find the block's chunks in each lane, without the state of that block.

**Test.** It is expected to fail. Its node refuses the receipt, and gives the transaction's block and the bridge's logs.

**Cost.** None.

**Tried against it.** Every use of a receipt in the Go code was read. Each treats the failure as an error, and none as a missing transaction.
