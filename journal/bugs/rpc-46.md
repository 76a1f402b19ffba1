Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/payment_of_another_branch'

# Behind a load balancer, the SDK took an order for paid by a block that a reorg had removed

**How it showed.** In a second reading of [rpc-36](rpc-36.md), whose fix was only in Go. A reference has paid one recipient. The logs come from a node on a replaced branch, where the same block paid another.
`send` of the order to that other then returned as a repeat, although he has nothing.

**Cause.** The contract's history covers references, and not recipients or amounts. Those came from logs that were read by number.

**Fix.** `checkOnBranch` links the block of each payment to the head, by the client's rule ([rpc-37](rpc-37.md)). Otherwise the call throws, or tries again if it has already sent something.

**Test.** That case, with a go-between that rewrites the logs of a real node. It failed without the fix.

**Cost.** One call for a payment that is older than the head's parent. Beyond the reach of EIP-2935, also a header for each confirmation of the deepest lane, and under a tag over HTTP one for each block since ([sdk-55](sdk-55.md)).
A reorg between the head and the logs makes it throw.

**Tried against it.** The SDK's scenes with reorgs and tags. A second reading ran the links of old blocks, and found [sdk-55](sdk-55.md).
