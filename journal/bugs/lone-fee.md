Status: fixed
Test: go test ./internal/chain/txmgr ./internal/chain/ethrpc -count 1 -run 'TestAFeeRisesOnlyWhileThatMayHelp|TestALoneNodeThatCallsEveryOfferUnderpriced|TestANodeIsAloneWhileTheOthersAreDownOrFarBehind'

# With its other nodes down, one node could make a sender pay `max_fee_gwei`

**Found by** an audit of the limits, which stated it.

**Cause.** A sender carries on with one node of three. That node can invent a going tip, a median, full blocks, a base fee or the refusal "underpriced", and each raised the tip.

**Fix.** While the head is one node's, and the others are down or over a block behind (`Quorum.IsAlone`), no tip exceeds a sixteenth of `max_fee_gwei`. That is the share that [coordinator-77](coordinator-77.md) gave a minority.
The bound is on the signed tip, and not on each of those five answers. The max fee stays free, since only the true base fee is paid, so a high one stops nothing. A pause is exempt.

**Not covered.** A list of one node is trusted. So was the one node that gives prices while the others give only their heads, until [known-115](known-115.md).

**Cost.** With one node left, a true crowd above 31 gwei keeps transactions waiting, by default.
