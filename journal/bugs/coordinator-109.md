Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestNoBatchCountsOnTheSlotRefusingTheOneAhead$'

# In two seeds, a batch of mints reverts for a reason that the simulation does not accept

**How it showed.** `make sim` failed on seeds 3526 and 6530. In each, one small batch reverted, which cost its gas. No transfer was wrong or late.

**The cause in 3526 was the coordinator's.** The error was `ShortDeliveryTooSoon`. A distant coordinator had a short batch in flight, which the Slot allowed from block 22.
A reorg then took its head back to block 20. `planner.behind` played that batch in block 21, where the Slot refuses it, and planned a second short batch as if the first
had reverted. The first came in block 22, succeeded, and spent the ration.

That forecast was the fix of [coordinator-108](coordinator-108.md), in which the coordinator had counted on such a batch succeeding. Neither guess is safe, because the outcome depends
on the block in which the batch arrives.

**The cause in 6530 was the oracle's.** The error was `BridgePaused`. After its node's outage, the coordinator began to read the newest block, and with it that block's parent.
The node was slow, so after `lookFirstFor` the coordinator planned on the last head that it had read, from before the pause. The oracle saw the requests for the parent finish, and took them for a whole read.
It therefore judged the batch by a block that the coordinator had never adopted.

**Fix.** No batch follows one that the Slot would refuse in the next block. The coordinator waits for a newer head. The oracle no longer counts a part of a read.

**Test.** The test above fails without the first change. Both seeds are in `lab/sim/testdata/seeds.txt`. Seed 6530 passes with the oracle's change alone, and 3526 does not.
