Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind$'

# If most of a coordinator's Ashgrove nodes lag by over 7 s, a sudden crowd costs two blocks

**How it shows.** It is what is left of [coordinator-76](bug-coordinator-76.md), and breaks T1 and T9. In that model, with a lag of 12 s, releases wait 35 or 36 s. At 9 s they wait 24 to 35 s.

**Cause.** Since [coordinator-73](bug-coordinator-73.md), one node of three cannot set a block's tip. A second gets the block too late for a bump to reach the next.

**Why it is open.** Until then, the one current node looks like a liar. Believing it would let a liar make the coordinator pay `max_fee_gwei`, which is worse.

**Until then.** Releases catch up by themselves. Replace nodes that lag.

**Test.** A lag of 12 s, which is expected to fail.
