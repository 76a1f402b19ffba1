Status: withdrawn
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# Under a tag, an old block of a very long replaced branch passed for final behind a load balancer

**How it showed.** It is what the fix of [rpc-36](rpc-36.md) left. It took all of these:

- A reorg replaced more blocks than the tag is now behind the head, as it may while the tag stands still. Without a tag, it must be deeper than the deepest lane now waits.
- A node that stopped on that branch is still behind the URL, and gets the requests for those blocks. With several URLs, more than half must do so or lie.
- The block is over 8,191 back, or the chain lacks EIP-2935.

**Cause.** The link started as far above the block as the tag is now behind. Nothing records how far behind it was then, nor the confirmations before the last two.

**Fix.** Under a tag, and for a block from before the confirmations last changed, the client links all the way from the view's block (`View.LinkDeeply`), and so does the SDK.
It leaps back 8,191 blocks at a time by EIP-2935, for as long as the node has the states, and follows parent hashes from there. If that takes over 20,000 headers, it says at once that it cannot tell,
unless the caller's deadline leaves 10 ms for each. A WebSocket is taken to reach one node, and keeps the shorter link.

A link from 1,024 blocks higher, whose top was asked for in one batch with the view's block, was tried to save that cost. After a reorg of 1,100 blocks, behind a proxy that splits batches, it called a removed release final. It was taken out.

**Test.** Statuses through HTTP proxies after reorgs of 30 to 1,100 blocks, and links after reorgs of up to 50,000, on both sides of the limit. The longest cases failed with that shorter link. The SDK's are in the test of [sdk-55](sdk-55.md).

**Cost.** In those two settings, over HTTP, an old transfer costs an archive node one call for each 8,191 blocks, and any other node up to 20,000 headers. Beyond that there is no answer without a long timeout ([rpc-53](rpc-53.md)).

**Tried against it.** A history contract that keeps other hashes, and ages on both sides of its reach. A second reading found rpc-53 and [rpc-57](rpc-57.md). A third attacked the limit, and found [rpc-58](rpc-58.md).
It looked up a reference that was paid 5,000 and 21,000 blocks ago, with and without a tag, for the same order and another. Each was found paid, or could not be told, and a new reference was not affected. The SDK's part was only read.
By reading, a gateway that spreads one WebSocket over several nodes still gets past it ([rpc-45](rpc-45.md)).

**Withdrawn.** The fix above is gone. A balancer can change branch at any height, so only reading every header since the block can rule this out, and no step may cost that much ([rpc-53](rpc-53.md)).
A URL that mixes branches now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node. See [answers.md](../answers.md).
