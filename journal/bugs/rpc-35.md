Status: withdrawn
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneBadNodeOfThreeChangesNoAnswerAndCostsNoTime$'

# Behind a load balancer, a view and the SDK took the tag of another branch for their own

**How it showed.** It is [api-52](api-52.md) in the client and `trestle admin`, which take `final` from a view. A URL gave the head of one branch and the tag of another, and the view gave its own block at that height as tagged.
The SDK compared only the numbers, and refused an order because of another payment that was not final.

**Cause.** Nothing linked the tagged block to the head by hashes.

**Fix.** They call the history contract of EIP-2935 at the head's hash, and compare its answer with the tag's hash. After any other answer, and for a tag at or past the head, they follow parent hashes.
A view that finds no link says that the ledger has moved. The SDK takes the payment for not final.

**Test.** Views of one node and of three, with and without the contract. For the SDK, the scene `tag of another branch` in `lab/e2e`'s `TestTheSDKCopesWithNodesAndWallets`. Both failed without the fix.

**Cost.** Nothing without a tag. With one, a call to each node for each reading of it. On a chain without the contract, or with a tag over 8,191 blocks back, it is a header for each block between the tag and the head.
A Go process reads those once, up to 64 at a time, so each command of the CLI pays for them. The SDK reads them one by one, and only before it refuses an order because of another payment.
A view cannot tell if the tag is over 1,024 blocks past its block.

**Tried against it.** The tests of the client, the audit and the admin's commands. No rollup's own version of the contract was tried. A read of an older block by number could still be misrouted ([rpc-36](rpc-36.md)).
A second reading saw the test of views fail without the link, and did not run the SDK's. By reading, other code at the contract's address matters only if it returns the very hash of the tag,
and a command that a provider's rate limit stops in a long link starts from nothing the next time.

**Withdrawn.** The fix above is gone. A balancer can change branch at any height, so only reading every header since the block can rule this out, and no step may cost that much ([rpc-53](rpc-53.md)).
A URL that mixes branches now counts as one faulty node: of three it changes no answer, which the test checks, and alone it is believed like any other node. See [answers.md](../answers.md).
