Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^Test(ALiarThatAnswersFirstCannotKeepATransactionFromTheOthers|SendingGoesToAllAndOneNodeTeachesNoLimit)$'

# One node of three could keep a payment or a pause from the others

**How it showed.** In a second reading of [rpc-5](rpc-5.md). The first node answered "nonce too low" and showed a receipt, or it refused the transaction and
took it when it was offered again. Either way it counted as sent, and no good node got it. The liar was then asked last for 30 s, which is less than the
three blocks of Ashgrove after which a transaction is sent again.

**Cause.** A transaction that seemed to be in a block was not passed on to the other nodes. And the first node to take a second offer cancelled the others' requests.

**Fix.** Whatever counts as sent goes to every node, in requests that outlast the wait for their replies.

**Test.** Both cases failed on the code before the fix.

**Cost.** A transaction that is in a block already is offered to the other nodes too.

**Tried against it.** The tests of the client, the admin's commands and the fee logic, and those of `lab/e2e` with a node that keeps transactions or changes its replies.
A second reading read `offerToEach` and the new order in `Nodes.Send`, for liars that answer first, hang or say "already known", and found nothing.

**Since then.** `ethrpc.Quorum` offers every transaction to all the nodes at once, and lets those requests outlast its answer.
