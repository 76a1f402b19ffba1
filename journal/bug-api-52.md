Status: open
Test: go test ./internal/api -count 1 -run '^TestATagOfAnotherBranchMakesNothingFinalBehindALoadBalancer$'

# Behind a load balancer, the tag of another branch can still make a block final

**How it shows.** It is what is left of [api-41](bug-api-41.md). A reorg removes a mint, and the tag passes its height. One URL sends the request for the tag to a node that has seen the reorg, and the
request for the header to one that has not. The transfer is `minted` and `final`. With several URLs, more than half must do so or lie.
By reading, the same holds for the client and `trestle admin` ([rpc-21](bug-rpc-21.md)), and for a signer's view of a repair ([signer-30](bug-signer-30.md)), whose two requests can also go to two of its URLs.

**Cause.** The two replies are taken to be one node's. Nothing links the tagged block to the other by hashes.

**Why it is open.** No fix has been tried. A further request by number could be misrouted in the same way, so only parent hashes prove the link, and the two blocks can be thousands apart.
The index could compare the tag's hash with a summary where it has one. The client has no such history.

**Test.** That case, as an expected failure.
