Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^TestALoadBalancerThatChoosesByTheHashDeniesNoDeposit$'

# On a quiet ledger, a stopped node could deny the payment of a debt

**How it showed.** In a second reading of [rpc-54](rpc-54.md). A balancer splits batches, and sends the requests for transactions to a node that stopped after the last delivery. After 1,100 empty blocks, the client said of a
later payment of a debt, and of a transaction of the token, that neither ledger has it and that it has moved no money.

**Cause.** The check showed only that the node had the last entry, delivery and repair.

**Fix.** The client counts the last payment of a debt too, whose number the Vault's state gives. The API has those in its index. Both then say only that the transaction has sent and delivered no transfer.
That check no longer shows a transaction to be pending, since it may have reverted since. The block is linked by the rule for any other.

**Test.** Both transactions, and a denial by a sound node afterwards. It failed without the fix. The API's test checks its words. The pending transaction is in `TestATransactionIsNotCalledWaitingOnTheWordOfTheLastUse`.

**Cost.** If the Vault has ever paid a debt, such a denial searches the logs back to the last payment. On a quiet ledger, a waiting transaction whose nonce does not decide it cannot be told until it is in a block.

**Tried against it.** The balancers of [rpc-40](rpc-40.md). A second reading tried three Vaults in a row, and found [rpc-59](rpc-59.md). A stopped node denied no successor's payment, and no transaction was called pending
after 1,024 empty blocks, with or without an earlier denial. By reading, under a tag the last payment is linked however old it is, so the limit of [rpc-53](rpc-53.md) can prevent the denial.

**Withdrawn.** The fix above is gone. A balancer can send any one request to a node that lags or is on another branch, and no bounded number of other requests shows where that one went ([rpc-45](rpc-45.md), [rpc-53](rpc-53.md)).
Such a URL now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node.
