Status: withdrawn
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# Behind a load balancer, a transaction that a reorg had removed looked final

**How it showed.** In a further reading of [rpc-35](rpc-35.md). One URL gives the head of one branch, and sends the requests for a receipt, logs or an older block to a node that is still on the branch that it replaced.
Through a real proxy, the client called a removed release final, also 9,000 blocks later, and took an order for paid although its reference had paid somebody else. The admin's wait for a pause ended with the Minter running.
With one of two nodes out of reach, the admin also took the tag of another branch.

**Cause.** A view reads by number, and then checks that the node holds the view's block. The two replies were taken to be one node's.

**Fix.** `View.Link` ties a block to the view by hashes. It asks the contract of EIP-2935 at the view's block. Without an answer it follows parent hashes, but from no higher than the block that makes this one final:
a node that has so many blocks on top of it is on no branch that an allowed reorg can replace. So the cost does not grow with age, which is what two earlier attempts lacked.

- The client links the block of a receipt, an entry, a delivery, a copy, a debt's payment and a paid reference. If one fails, it looks again, and after 5 s cannot tell.
- The admin links receipts, the blocks of a proposal, those whose backing it reads, and the pause that a resume names. It has a view while one of two nodes is out of reach.
- A view links any block that it reads by number up to 256 back. Older ones give the audit only times and old state.

Contract state alone cannot decide it: that has a lane's running hash and its last block, and neither the transaction nor the block of an older entry.

**Test.** The view's case, and the client's lookups and the admin's wait through an HTTP proxy in front of two nodes, one of which has stopped. All failed without the fix. They call the commands' functions, and not the binary.

**Cost.** Two requests to each node for each block that an answer names, and one more reading of the status once a reference is found paid. For a block over 8,191 back, or without EIP-2935, also up to one header
for each confirmation of the deepest lane, or for each block that the tag is behind. While a balancer sends a request to the stopped node, there is no answer.

**Tried against it.** A proxy that chooses at random, 200 times. Links of either branch at seven ages, also with a history contract that keeps other hashes.
It left a case under a tag ([rpc-37](rpc-37.md)). A second reading found the same bug in the SDK ([rpc-46](rpc-46.md)), and for the block of a repair ([rpc-47](rpc-47.md)).

**Withdrawn.** The fix above is gone. A balancer can change branch at any height, so only reading every header since the block can rule this out, and no step may cost that much ([rpc-53](rpc-53.md)).
A URL that mixes branches now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node. See [answers.md](../answers.md).
