Status: open
Test: go test ./internal/ethrpc -count 1 -run '^TestABlockOfALongReplacedBranchIsNotLinked$'

# Under a tag, an old block of a very long replaced branch passes for final behind a load balancer

**How it shows.** It is what the fix of [rpc-36](bug-rpc-36.md) leaves. It takes all of these:

- A reorg replaced more blocks than the tag is now behind the head, as it may while the tag stands still. Without a tag, it must be deeper than the deepest lane now waits.
- A node that stopped on that branch is still behind the URL, and gets every request for those blocks. With several URLs, more than half must do so or lie.
- The block is over 8,191 back, or the chain lacks EIP-2935.

`View.Link` then passes the block, so by reading the client can call its transaction final. The admin's wait links all the way to the head, and is not affected.

**Cause.** The link starts as far above the block as the tag is now behind. Nothing records how far behind it was then.

**Why it is open.** The only other proof is every header up to the head, 2.6 million for a year of Ashgrove. EIP-2935 at older blocks would take 321 calls for that, but needs an archive node. Neither was built.

**Until then.** List the nodes themselves, or have the balancer drop a node that has stopped.

**Test.** That case, as an expected failure. It first checks that the block is refused within the reach of EIP-2935.
