Status: open
Test: go test ./internal/ethrpc -count 1 -run '^TestAViewGivesNoBlockOfAnotherBranchBehindALoadBalancer$'

# Behind a load balancer, a view can give an older block of another branch

**How it shows.** In a further reading of [rpc-35](bug-rpc-35.md). One URL gives the head and the tag of one branch, and sends the request for an older block to a node that is still on the branch that it replaced.
The view gives that block as its own. With several URLs, more than half must do so or lie. It needs no tag, but that node must stay on its branch until the height is final.

By reading, `trestle admin` checks receipts and the blocks of a proposal in that way, so it can call one final that a reorg has removed, and so can whatever else trusts a view's receipt.
Also by reading, `trestle admin` has no view while one of two listed nodes is out of reach, and then does not link the tag to the head at all.

**Cause.** A view reads by number, and then checks that the node holds the view's block. The two replies are taken to be one node's.

**Why it is open.** No fix has been tried. The link of rpc-35 would do for recent blocks, at the cost of more requests on ledgers without a tag too. Nothing bounded links a block that is over 8,191 back.

**Test.** That case, as an expected failure.
