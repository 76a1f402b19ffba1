Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestATagOfAnotherBranchMakesNothingFinalBehindALoadBalancer$'

# Behind a load balancer, the tag of another branch could still make a block final

**How it showed.** It was what was left of [api-41](api-41.md). A reorg removed a mint, and the tag passed its height. One URL sent the request for the tag to a node that had seen the reorg, and the
request for the header to one that had not. The transfer was `minted` and `final`. In the same way a halted signer took up a repair that was not final ([signer-30](signer-30.md)).
The client's case is [rpc-35](rpc-35.md).

**Cause.** The two replies were taken to be one node's. Nothing linked the tagged block to the other by hashes.

**Fix.** A node's tag counts only if parent hashes link it to the block (`ethrpc.Ancestry`). A header names its own parent, so it does not matter which node sent it.
Headers are read by number, up to 64 at once, and by hash if that gives another branch. They are remembered for each listed node, so a link that fails half way goes on from there, and a liar spoils only its own.
The index also uses its summaries. A signer links a tag only until it has taken up the epoch.

**Test.** That case, and `signer.TestATagOfAnotherBranchMakesNoRepairFinalBehindALoadBalancer`. Both failed without the fix.

**Cost.** Nothing without a tag. With one, by reading:

- The API reads one more header from each node for each block. At its start it reads those between the tag and the head that it has no summaries of, and indexes nothing until then.
  A tag 7,200 blocks back takes about 120 round trips. A stalled tag takes more, and one over two million blocks back cannot be linked.
- A signer reads as many once for each repair, and at each start after the first repair. It abstains meanwhile at a start.
- While the index catches up, a block more than 1,024 under the tag gets no state, as on a pruned node. Its logs are checked at the next block that has one.
- While a URL mixes branches, it has no vote on the tag. A replica that has too few votes says that it is behind.

**Tried against it.** In `ethrpc`: tags under, at and past the block on both branches, an error, a header of another branch and two false parents in the middle of a link of 4,900 blocks, and one node of three with another branch's tag.
A second reading saw both tests fail without the link. It found two ways in which headers were read again and again ([api-60](api-60.md), [api-61](api-61.md)), and no wrong answer.
By reading, a link has no bound on its requests but the caller's deadline, and keeps its progress only in memory.
