Status: fixed
Test: go test ./internal/services/api -count 1 -run '^Test(ANodeThatMisstatesItsHeadLeavesAReplicaCurrent)$'

# One lying node of three could keep a replica behind for good

**How it showed.** In a second reading of [outside-15](outside-15.md), in its model. It broke N8, and gave no wrong answer. The replica was still behind after 30 s in each case:

- The liar waits for Brindle's next block, and gives it with a time that is 2 s later.
- The other nodes lag by 1.7 s. The liar gives a true head, and then invents heads until they have that one.

**Cause.** A node was distrusted only for a block with a wrong hash, and only one of its blocks was watched at a time. Both cases fail without the fix of outside-15 too.

**Fix.** A wrong time counts too, and up to 256 blocks of a node are watched. A miss ends the watch of them all, so one reorg still counts once.

**Test.** Both cases. Both failed without the fix.

**Cost.** By reading, a sound node that is often ahead is a little likelier to be distrusted after two reorgs in ten minutes.

**Tried against it.** The first case with the other nodes 20, 100 and 200 ms away, and the API's other tests of liars, reorgs and nodes that are cut off.
A second reading saw both tests fail without the fix, found nothing by reading, and ran no new case.

**Since then.** A replica now follows the head that most nodes have, so it has no node to distrust.
