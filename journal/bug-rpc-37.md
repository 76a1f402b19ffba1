Status: fixed
Test: go test ./internal/ethrpc ./client -count 1 -run '^TestABlockOfALongReplacedBranchIsNotLinked$|^TestAReleaseOnALongReplacedBranch'

# Under a tag, an old block of a very long replaced branch passed for final behind a load balancer

**How it showed.** It is what the fix of [rpc-36](bug-rpc-36.md) left. It took all of these:

- A reorg replaced more blocks than the tag is now behind the head, as it may while the tag stands still. Without a tag, it must be deeper than the deepest lane now waits.
- A node that stopped on that branch is still behind the URL, and gets every request for those blocks. With several URLs, more than half must do so or lie.
- The block is over 8,191 back, or the chain lacks EIP-2935.

**Cause.** The link started as far above the block as the tag is now behind. Nothing records how far behind it was then, nor the confirmations before the last two.

**Fix.** Under a tag, and for a block from before the confirmations last changed, the client links all the way from the view's block (`View.LinkWholly`).
It leaps back 8,191 blocks at a time by EIP-2935, for as long as the node has the states, and follows parent hashes from there. A WebSocket is taken to reach one node, and keeps the shorter link.

**Test.** The link at six ages, with and without old states and EIP-2935, and a status through an HTTP proxy. Both failed without the fix.

**Cost.** In those two settings, over HTTP, an old transfer costs an archive node one call for each 8,191 blocks. It costs any other node a header for each block since, bar the last 8,191:
about 200,000 for a month of Ashgrove, and 2.6 million for a month of Brindle. The command then takes that long, or cannot tell at its `--timeout`. So does the retry of an order that was paid that long ago.

**Tried against it.** A history contract that keeps other hashes, and ages on both sides of its reach. By reading, a gateway that spreads one WebSocket over several nodes still gets past it ([rpc-45](bug-rpc-45.md)).
