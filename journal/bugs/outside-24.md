Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestANodeThatMisstatesItsHeadLeavesAReplicaCurrent|TestOneLiarOfThreeCannotKeepAReplicaBehind)$'

# One node of three that overstates its head and then hangs makes a look-up a 503

**How it shows.** It breaks N8, by which one node of three that lies is no cause for a 503. At 8511a00, in the story `rivals`, one of api-1's three Ashgrove nodes added 1,000 to the number of its head for 36 s, and then hung.
A look-up that was made 0.8 s before that change ended after 3.8 s with "it has yet to index block 1168 of Ashgrove". The true head was 168. The next look-up was answered at once. No answer was wrong.

**Cause.** By reading: while the node answers, it fails to link its head, which is ignored, so the node is never distrusted. Once it hangs, `withUnlinked` takes that head for its claim after 1 s,
and `catchUp` waits 2 s for the block. That fits the 3.8 s, but the record has none of the replica's own requests. The rule came with the fix of [outside-15](outside-15.md), whose second reading met such liars.

**Fix.** `ethrpc.Current` reports the fresh heads that it has ignored, and the replica watches them as it does the others. Once the ledger has passed two of them by, the node is distrusted, and its head no longer counts when it hangs.
A head that the ledger has already passed by is not watched, or a sound node that is late for one reorg would miss twice with the same block.

**Test.** In simulated time, such a node of Brindle, which was the expected failure. `TestANodeThatStaysOnALostBlockIsNotDistrusted` has that sound node.

**Cost.** A sound node that is alone on a longer branch is now distrusted too, once the ledger has passed two of its heads by. One reorg is enough, if that branch keeps growing.

**Tried against it.** The API's tests of liars, reorgs and nodes that are cut off. By reading, a liar that hangs before the ledger has passed two of its heads by, or whose heads were too old to be watched, still causes 503s until then.
It looks like a far node beside near ones that lag ([outside-15](outside-15.md)), and the manual names that cause.

`rivals` was played once with the fix, on two cores of a machine whose load average was over 100. No question failed while the node overstated its head or hung, but the run as a whole failed.
The stranger was too slow to stall a feed, so that siege was not laid. And before any lie, a replica gave one 503, "it has indexed Ashgrove to block 45, and its nodes are at 48", while the recorder's own requests for heads took up to 1.4 s.
That fits the starved proxies of outside-15, and was not traced further.

A second reading saw the test fail without the fix, and saw one losing branch make a sound node distrusted. With that node distrusted and alone with a deposit, beside two that lag, the replica gave a 503 and no denial,
since a denial waits for a later block ([api-27](api-27.md)). Only the API reads `Ignored`, and the election's result is as it was.

**Since then.** A replica follows the block that most nodes have, and a look-up waits for no head.
