Status: open
Test: go test -C lab ./sim -count 1 -run '^TestABatchThatIsDroppedAtTheLastMomentKeepsNoLargeReleaseOut$'

# Under the least burst cap, a batch that a node drops just before a block makes a large release late

**Found by** the simulation. It is what is left of [coordinator-103](coordinator-103.md).

**How it shows.** A near coordinator's only node takes every seventh transaction and loses it. A burn of 250,000 waits up to 52 s. Smaller releases are on time, and no transfer is wrong.

**Cause.** That release must open a block. By reading, a batch that is lost in a block's last second is still pending at the next head, and takes the start of the block after.

**Why it is open.** Sending lost batches again within a second cut the wait from 158 s, and was kept. Having every coordinator stop a second before the block was tried for restarts.
It made a small release miss its block with no fault at all, which two tests forbid, so only new and distant coordinators do that.

**Until then.** List three nodes, each of which gets every batch, or keep the Vault's burst cap above the largest transfer plus a block's traffic.

**Test.** That history, which is expected to fail.
