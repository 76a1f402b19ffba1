Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestADeliveredCheckpointIsServedUntilItsDeliveryIsFinal$'

# A signer let go of a checkpoint before its delivery was final

**How it showed.** At peak with real block times, every signer stopped serving a payout's height checkpoint after 256 s, although
its delivery is final on Ashgrove only after 384 s.

**Cause.** A signer kept one page of height checkpoints, delivered or not.

**Fix.** Delivered checkpoints no longer count toward that page. Up to 2,048 are kept until their delivery is final, and the feed
gives them a page at a time. Of those not yet delivered it still keeps the newest 256, because memory must stay bounded while a
cap holds a lane (C3). The newest and the lane checkpoints cover every entry that the dropped ones did.

**Test.** 400 heights are delivered and not yet final. Without the fix the signer served only the last 256.

**Cost.** Under 1 MB for each direction. A reader that asks from the start must ask again after a full page.

**Tried against it.** Once the deliveries are final, only the undelivered checkpoints remain.
A second reading undid 1,000 heights of deliveries by a reorg. The first page then ended at the newest height, and no lane had a gap
of more than one checkpoint size (`TestABacklogOfMoreHeightsThanAreServedCanBeDeliveredInSmallRuns`). The coordinator, the API and
the client were read, and each asks again after a full page.
