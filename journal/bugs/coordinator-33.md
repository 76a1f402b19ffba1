Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestABatchThatWaitedForTheBaseFee(UnderALowerCap)?DoesNotMakeTheNextGoEarly$'

# A coordinator took a wait for the base fee for distance, and lost a batch to its own

**How it showed.** With a stranger that only announces, and a base fee that swings between 56 and 62 gwei, a coordinator near its node had two batches in one block of the Minter. The second reverted with
`AlreadyDeliveredInThisBlock`, which the simulation's oracle could not explain. It cost gas, and no transfer was wrong.

**Cause.** Under geth's fee cap a whole checkpoint could not pay the higher fee ([contracts-21](contracts-21.md)), so each batch was a block late. After four late batches the coordinator
concluded that it was far from the block producer, and sent the next without waiting. Both were included when the fee fell.

**Fix.** A batch that a block's base fee has priced out does not count as late.

**Test.** That case, which failed in block 37 before the fix. Since [contracts-24](contracts-24.md) no batch waits in it. So a second test has a fee cap of 0.75 ETH, and 42 and 47 gwei. It fails in block 25 without the fix.

**Cost.** None was measured. The backlog still grows under the lower cap, which is contracts-21.

**Tried against it.** Its author ran eight patterns of the base fee, with and without large deposits. The oracle accepted all sixteen runs, and the waits in the other fifteen were about the same as before.
A second reading, of the change alone, found nothing.
A later attack ran six patterns each of the base fee, of a least tip, and of full blocks, at peak, with and without announcements. The oracle accepted all twelve runs of the base fee.
A coordinator still takes the other two for distance if they make four batches in a row late, as in every other block, and then loses a batch to its own. It cannot tell a full block from a long way to the producer, so that stays.
Six such runs were repeated with that inference removed. The waits were the same, and 110 batches reverted instead of 142.
Those reverts cost only the coordinator's gas and break no row of [the promises](../promises.md), so they have no entry of their own.
