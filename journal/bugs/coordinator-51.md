Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestTwoCoordinatorsThatBumpTogetherDoNotAlternate$'

# After full blocks, two coordinators' copies alternated at the same tip

**How it showed.** In a model, a stranger fills two Ashgrove blocks in three, and delivers a third of the traffic. Releases waited 27 s with one coordinator, and 39 s with two. It breaks T1 and T6.

**Cause.** Nobody gives way to so small a share, so both are active, and both bump to the same tip. Their batches then alternate in the block that has room, and the copies take space that the backlog needs.

**Fix.** At the Vault, each bump of a standby adds at most a hundredth more, so that one coordinator's batches come first.

**Test.** That case, which failed without the fix.

**Cost.** That hundredth. By reading, two that are both configured as standbys, or both as leaders, still tie.

**Tried against it.** Shares of a quarter to five twelfths, at three distances. Two coordinators now wait within a second of one. With a quarter, from 200 ms or more away, that is 30 or 31 s:
this stranger takes its two blocks whatever the coordinators offer, as in [outside-12](outside-12.md). Twins in blocks that are too small tip up to 3% more. That wait is open as [coordinator-62](coordinator-62.md).
In a second reading the test failed without the fix. Where others fill the blocks, twins tipped up to half as much again as without it, and at most 2.6 times the others' tip. In blocks that are too small, they then waited up to 6 s longer than before the commit, in 122.
