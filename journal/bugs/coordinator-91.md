Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestOneNodeDoesNotSetTheTip'

# One node of three sets a full block's median tip if the others answer a second after it

**Found by** the coordinator's model of a market. It was what was left of [coordinator-73](coordinator-73.md).

**How it showed.** A near node gave 1,000 gwei, and the other two answered over a second later. Twenty full blocks cost 217 to 600 ether in tips, against 2 to 68.

**Cause.** The median was taken of the answers that came within a second, however few. The suggested tip had the same mistake, and also left out the nodes that lagged.

**Fix.** A lone answer waits up to 3 s for a second, and a suggested tip 4 s, also from a node that lacks the head. A node that is slower still vouches for a tip of zero,
and the coordinator asks again ([coordinator-79](coordinator-79.md)).

**Limit.** If all other nodes fail, are two blocks behind, or have been silent for 4 s, the last is believed like the only one of a list. P5 promises that one current node is enough, and such a node could also get the same price by
withholding each batch until it was bumped, unless the others still relay. Where they do, believing it is a choice of time over gas. Refusing its answer was tried, and made 38 of 40 histories late.

**Test.** It was an expected failure that wanted an error. It now wants the truth from slow nodes, and from silent ones an unconfirmed answer that vouches for nothing.

**Cost.** When two nodes of three begin to hang, one reading of a head can take 4 s in place of one.
