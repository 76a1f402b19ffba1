Status: open
Test: go test ./internal/audit -count 1 -run '^TestALossIsSharedAmongHolders$'

# A loss falls on the last holder to leave

**How it showed.** SECURITY.md said that a loss falls on all holders together. After a forged mint, whoever burned first was paid in full, and the last holder got nothing.

**Cause.** Releases are paid in full and in order. The sentence was never true.

**Fix.** None. The sentence has been corrected, which is not a fix. Sharing a loss would take a new feature, with payouts below one for one. The
monitor pauses on a shortfall, and `repair` and `resume` refuse until the backing is restored, so the order matters only if the admin goes round them or nobody pauses.

**Test.** It is expected to fail. `testALossFallsOnTheLastHolderToLeave` shows the same in Solidity.

**Cost.** None.

**Tried against it.** A second reading ran the test. It too found, by reading, no way to share a loss without paying below one for
one.

**Until then.** Restore the backing before resuming, as `trestle admin resume` requires.
