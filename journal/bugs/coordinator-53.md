Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestACoordinatorOutbidsAStrangerWhoDeliversMostOfTheTraffic$'

# A stranger who delivers over half of the releases, and fills the blocks, is never outbid

**How it shows.** It breaks T1, T6 and T9. In a model whose blocks hold three times the traffic, a stranger at a steady 2 gwei delivers three fifths of it, and fills the rest of each block. It would lose to any higher tip.
With one coordinator, releases wait 46 s after eight blocks and 66 s after twelve. With two they wait 46 s after twelve. It was so before the fix of [coordinator-41](coordinator-41.md) too. It was not played on real processes.

**Cause.** A rival that does half of the work in full blocks may be a twin, so the coordinator gives way to it, or at most matches its tip ([coordinator-15](coordinator-15.md)). The stranger wins a tie.

**Fix.** No one block tells the two apart, so the coordinator finds out. It outbids a rival that lags in a full block, and does not give way to it. Only when its own batches have come first in a block, without copies, and still not kept pace,
does it take blocks to be too small. For the next 64, or until one delivers the traffic or uses a third more gas, a rival is a twin by the old rules, or if blocks deliver half of what that one did.
A standby that has seen this twice does not outbid at a takeover either. It gives way to such a rival even if that has let it down before, since two wary twins
replaced each other's batches without end (`TestWaryTwinsDoNotOutbidEachOtherInBlocksThatAreTooSmall`).

**Test.** The case of eight blocks was an expected failure, and now waits 26 s. `TestACoordinatorOutbidsARivalThatLagsAndCreepsUp` has a stranger that winning a tie does not beat.

**Cost.** In blocks that are too small, each twin outbids the other once in 64 blocks, or until it has come first. By reading, a stranger can still pass for a twin for 64 blocks where the traffic needs over half of a block: it must first take so much of one,
at a higher tip, that the rest is too little. It can then deliver half of what that block did, in every other block, against a tip that is only matched.

**Tried against it.** The sweep in [coordinator-63](coordinator-63.md). Believing the finding for only 16 blocks cost twins 4% of their deliveries. Trusting one block at a takeover left the work to a slow leader, with waits of 57 s
(`TestOneBlockOfCopiesDoesNotLeaveTheWorkToASlowLeader`). An earlier rule, that a twin's deliveries must take half of the block's gas, raised twins' tips to 500 gwei where something other than gas limits them.
