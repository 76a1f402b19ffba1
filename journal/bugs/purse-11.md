Status: open
Test: go test -C lab -tags known ./known -run TestTheAPIHasTheFeeOfABurnInTheSeriesWindow

# The API loses the fee of a signed burn in the series `window`

**Found by** an independent tester of 0.4.0.

**How it shows.** A customer paid 20.5 for a burn of 20. The API, its export and the final statement have no fee, and `--check` passes.

**Cause.** `burnPacked` logs `FeesPaid` before `Queued`, and the index gives a fee only to entries that it already has. The check reads the fees' logs only if the statement has a fee.

**The fix to try,** which has not been attempted yet. Match fees and entries when their transaction ends, have an index read the blocks of such burns again, and let the check always read the fees.
