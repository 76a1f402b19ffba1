Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestNoBatchFollowsOneThatDoesMoreIfItComesLate)$'

# A batch of mints follows one that comes late and does its work

**Found by** the simulation: seeds 77008046 and 1077003146 of 530cbd75. An independent test of the coordinator traced them.

**How it showed.** A distant coordinator's batch reverted with `NothingDelivered`, under the burst cap.

**Cause.** A rival had minted the entry of the batch ahead. The planner expected that batch to do nothing, for want of room. It landed after the bucket had refilled, and minted the next entry.

**Fix.** Nothing follows a batch to the Minter whose effect depends on when it lands. That was already so for the ration, and now is for the caps.

**Test.** Without the fix it fails with the seeds' message.

**Cost.** After such a race, a distant coordinator waits to see its batch land.
