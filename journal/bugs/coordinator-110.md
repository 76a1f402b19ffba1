Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestBatchesThatMeetInAnOverdueBlockHaveAKnownCause|TestAnOverdueBlockIsNoExcuseWithoutALateBatch)$'

# After a stall of Brindle, two of a coordinator's batches meet in one block, which the simulation does not accept

**Found by** the simulation: seeds 203007, 77000972, 77007246, 77010576, 77012503 and 1077004213 of 530cbd75.

**How it showed.** Two batches of mints met in a block, and the second reverted with `AlreadyDeliveredInThisBlock`.

**Cause.** The oracle was wrong. The last five were replayed with each batch's inputs printed. In each, a batch had landed a block late, and the second of the two went when news of a block was over a quarter of a block overdue.
[The manual](../../docs/coordinator.md#signers-nodes-and-clocks) states that rule and this cost. Until the block comes, a late producer and late news give the same answers, and always waiting loses blocks when the news is late.

**Fix.** The coordinator is unchanged. The oracle accepts that one error if the chain shows such a late batch of the same process within 600 blocks, the last eight heads were evenly spaced, at most three batches were ahead, the last had left a backlog, and by the ledger's clock a block was that overdue for each batch ahead.

**Test.** Three scripted histories, and one in which the oracle knows of no late batch and must object.

**Cost.** The batch's gas, as before.
