Status: open
Test: go test ./internal/ethrpc -count 1 -run '^TestAViewGivesNoBlockOfAnotherBranchBehindALoadBalancer$'

# Behind a load balancer, a view can give an older block of another branch

**How it shows.** In a further reading of [rpc-35](bug-rpc-35.md). One URL gives the head and the tag of one branch, and sends the request for an older block to a node that is still on the branch that it replaced.
The view gives that block as its own. With several URLs, more than half must do so or lie. It needs no tag, but that node must stay on its branch until the height is final.

By reading, `trestle admin` checks receipts and the blocks of a proposal in that way, so it can call one final that a reorg has removed, and so can whatever else trusts a view's receipt.
Also by reading, `trestle admin` has no view while one of two listed nodes is out of reach, and then does not link the tag to the head at all.

**Cause.** A view reads by number, and then checks that the node holds the view's block. The two replies are taken to be one node's.

**Why it is open.** Two fixes were tried, both with the link of rpc-35 for blocks up to 8,191 back. Nothing bounded links an older one, so neither is whole.

- Linking every block that a view reads by number broke the bound of `TestAYearOldBridgeIsRepairedAndResumedInAFewRequests`, with 330 requests.
- Linking only in `Contains`, in a voted receipt and in the admin's `tip.holds` passed the tests of the client, the admin and the audit. It was not run against a load balancer, and leaves this test's case as it is.
  By reading, on a chain without EIP-2935 it costs each command up to 8,191 headers from each node for one receipt, with or without a tag. It is the one to go on from.

**Test.** That case, as an expected failure.
