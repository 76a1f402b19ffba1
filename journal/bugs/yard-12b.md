Status: fixed
Test: go test ./internal/services/gateway/... -run 'TestThePaidKeyOfALostOrderTakesNoOtherOrder|KeepsItsIDThroughALoss|TestEveryOrderIsNotedOnce'

# A recovery did not bring back the keys of customers' orders

**Found by** an independent test of the gateway. A lost key whose order had been paid took another order, where it should get 409. A lost order that 530cbd75 had accepted came back under a new ID. No order was paid twice.

**Cause.** Only the treasury's batches logged tags. Neither the old database nor a ledger said which key an order had, or which release accepted it.

**Fix.** The empty batch that follows acceptances logs a note of each order: hashes of its key and its body, and which kind of ID it has. After an upgrade it notes the stored orders too. A recovery reads the notes back, and keeps them for good.

**What is left.** An order from the last second before the loss has no note, for the reason in [ops-4b](ops-4b.md). Nor has one whose only record 530cbd75 pruned or lost.

**Test.** The first was an expected failure before the fix. The case has not been run again on the real programs, but [depot-6](depot-6.md) uses the same notes there.

**Cost.** About 520 gas on Brindle for each order, by the price of calldata, and one more transaction for each 1,000. The leader reads each order once more. [Measured](../costs-of-fixes.md#the-gateways-fixes-up-to-e0e8e67): about 500 gas an order in all.
