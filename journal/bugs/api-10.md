Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestADeliveryIsAnnouncedWhenTheClocksDiffer$'

# `delivered` and `final` were skipped when the ledgers' clocks differed

**How it showed.** With Brindle's clock 5 s ahead and the replica's Brindle side stalled, a release was passed over for good.

**Cause.** A delivery without a source entry was taken for a forgery as soon as the source's tip was stamped later than it.

**Fix.** It is passed over only if the source is not behind and is indexed 90 s past it, which is more than the default limits on
a head's age allow the clocks to differ. If the entry is there but not confirmed, the stream waits for that too. The health's
`repair` uses the same rule.

**Test.** The source stalls before the burn, or before its confirmation. The first fails with no allowance for the clocks, and the
second without the wait. `TestADroppedBurnIsNotAnnouncedAsItsTwin` covers the index's side of clients-1, and also fails without
the wait.

**Cost.** A forged delivery holds up its ledger's events for 90 s, and the health can take that long to say `repair`.

**Tried against it.** A lagging node that shows a dropped burn whose twin was paid. A second reading played random histories with
reorgs of both ledgers, lagging nodes, late requests, old disks and a stream that is cut off, and no delivery was passed over.
