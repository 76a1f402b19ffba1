Status: open
Test: go test -C lab -tags known ./known -run TestAnExportHasAnOnwardTransferWhoseSecondLegIsPruned

# An export leaves out an onward transfer whose second leg is pruned

**Found by** an independent tester of 0.4.0.

**How it shows.** It exits 0 without that row.

**Cause.** The list drops the row and sets `MayLack`, which the export ignores.

**The fix to try,** which has not been attempted yet. Fail the export.
