Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestARevertedTransactionIsNotTheEndOfItsOrder|TestAStrangersTransferIsNotTakenForOurs)$'

# A paid order was called failed and final, and a stranger's transfer was printed as ours

**How it showed.** Two sponsors submitted one order and a reorg swapped them: the wait ended `failed`, and the command exited 3, while
the recipient had the money. A stranger carried out a pooled order beside its own, under the same reference: the command printed the
stranger's, and `Pay` waited for it.

**Cause.** A transaction was taken for its order.

**Fix.** `Wait` returns `ErrUnconfirmed` for a reverted transaction, because another may have carried the order, or may yet. Sending
the order again finds it. `Pay` and the command follow only the transfer with the order's transaction, direction, kind, sender,
reference, recipient and amount.

**Test.** Both failed on the code before the fix. The stranger's transfer is in a lane that needs 90 confirmations.

**The SDK and the web app.** `wait` throws an `UnconfirmedError` for a failed transaction, and takes `of` to return only the sender's
orders. `pay` and the web app match direction, kind, sender, reference, recipient and amount.
`TestTheSDKAnswersForTheOrder/other_sponsor` and `/shared_transaction` failed without the fix.
A second reading added `TestTheSDKCopesWithNodesAndWallets/emptied_transaction`, which fails if `pay` believes a receipt without
the order, and found [web-1](web-1.md).

**Cost.** `status --wait` of a reverted transaction exits 1, and not 3.

**Tried against it.** A reorg just after `Send`, after which the transaction has only the stranger's transfer. The command printed that,
and now exits 1 (`TestARunThatHasSentSaysNeitherRefusedNorDone`). A second reading ran the tests and read the matching of orders, and
found nothing.
