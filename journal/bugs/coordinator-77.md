Status: open
Test: go test ./internal/services/coordinator -count 1 -run '^TestACrowdIsOutbidAlthoughMostNodesAreABlockBehind$'

# If most of a coordinator's Ashgrove nodes lag by over 7 s, a sudden crowd costs two blocks

**How it shows.** It is what is left of [coordinator-76](coordinator-76.md), and breaks T1 and T9. In that model, with a lag of 12 s, releases wait 35 or 36 s. At 9 s, 38 of 60 steady crowds make them late.

**Cause.** Since [coordinator-73](coordinator-73.md), one node of three cannot set a block's tip. A second gets the block too late for a bump to reach the next.

**Why it is open.** Until then, the one current node looks like a liar. Believing it would let a liar make the coordinator pay `max_fee_gwei`, which is worse. Two other ways were tried in the model, and neither was kept.

- A fifth reading, after 10 s. At a lag of 9 s, 12 of those 60 were late, and at 12 s nothing changed. At 10 s, 32 of 60 random histories were sooner, but two were later, one by 20 s.
- Eight more bumps, or 26 times the tip, if a full block delivered nothing although its median tip seems lower than ours. At 12 s, 16 of the 60 were late, against 52, and the test passed.
  But a batch that only ties with the crowd looks the same: with no lag, `TestACoordinatorOutbidsATipEqualToItsOwn` tipped 500 gwei against a crowd of 20.

**Until then.** Releases catch up by themselves. Replace nodes that lag.

**Test.** A lag of 12 s, which is expected to fail.
