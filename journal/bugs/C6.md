Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^Test(FullBlocksBumpWhatIsPendingAndNothingOverlaps|OnlyARivalsDeliveryMakesARevertRaiseTheTip)$'

# Full blocks caused overlapping batches, and one pause multiplied the tip by 38

**How it showed.** After a full block, the pending batches were planned again with other boundaries. Nine batches that one pause reverted each raised the tip by half.

**Cause.** A batch that was passed over was abandoned, and every revert was taken for a rival's doing.

**Fix.** Pending batches keep their nonces and entries, and only their fees rise. A revert raises the fees only if a rival took the block's one delivery.

**Test.** One test for each half. The second fails when every revert raises the fees. The first one's earlier form showed the resending at 7c56a28.

**Cost.** None. Two coordinators overlapping each other is [coordinator-9](coordinator-9.md).

**Tried against it.** A second reading ran both tests, and read how pending batches are bumped and when a revert raises the tip. It found nothing, and ran no variation of its own.
