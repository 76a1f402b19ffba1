Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACoordinatorOutbidsAStrangerWhoDeliversMostOfTheTraffic$'

# A stranger who delivers over half of the releases, and fills the blocks, is never outbid

**How it shows.** It breaks T1, T6 and T9. In a model whose blocks hold three times the traffic, a stranger at a steady 2 gwei delivers three fifths of it, and fills the rest of each block. It would lose to any higher tip.
With one coordinator, releases wait 46 s after eight blocks and 66 s after twelve. With two they wait 46 s after twelve. It was so before the fix of [coordinator-41](bug-coordinator-41.md) too. It was not played on real processes.

**Cause.** A rival that does half of the work in full blocks may be a twin, so the coordinator gives way to it, or at most matches its tip ([coordinator-15](bug-coordinator-15.md)). The stranger wins a tie.

**Why it is open.** One fix was tried: a rival that lags counts as a twin only if deliveries took half of the block's gas. That ended this bug and coordinator-41, with waits of 26 s.
But where something other than gas limits the deliveries, and other traffic uses most of the block, twins then raised their tips to 500 gwei instead of 2.2, and delivered 15% less. That needs no attacker, so it was dropped.
A rule that outbids once, and keeps on only if more was delivered, has not been tried.

**Until then.** Releases catch up when the stranger stops. It pays for every block in full.

**Test.** The case of eight blocks, which is expected to fail.
