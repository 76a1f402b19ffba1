Status: fixed
Test: go test ./internal/services/monitor ./internal/tools/audit -run 'TestAParcelThatAReorgBringsBackIsCountedAgain|TestTheProgressKeepsAParcelThatAReorgBringsBack'

# After a shallow reorg, the monitor and the daily audit forgot a parcel

**Found by** an independent tester of 0.4.0.

**How it showed.** A reorg of two blocks dropped a `giveBack` of 900 dollars. When the Forwarder was then emptied, the monitor did not pause, and an audit with a progress file said `Sound`.

**Cause.** `ParcelBooks` forgot a transfer for good on a log that was not final. The parcel's own log was older than the blocks that are read again.

**Fix.** The books note the block by which each transfer had left, and forget it only once that is final. `Rewind` brings back the others.
A progress file of 0.4.0 opens as it is. If it has already lost a parcel, only deleting it finds that again.

**Cost.** After a reorg, and in each audit with a progress file, one call for each parcel that waits.
