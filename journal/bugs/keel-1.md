Status: fixed
Test: go test ./internal/services/coordinator/onward ./internal/tools/audit -run 'TestABlockWithTooManyLogsIsPassed|TestABlockWithTooManyOfTheForwardersLogsIsAudited'

# One block with many of the Forwarder's logs stopped onward transfers, the monitor and the audit

**Found by** the review of 0.4.0.

**How it showed.** A holder offered 100 parcels that the second Vault passes over 21 times in one block, for 28,000,000 gas. Nodes with a limit of 2,000 logs
refused that block for ever.

**Cause.** The carrier and the monitor's books each had a query for the Forwarder's logs, which could be narrowed only to one block.

**Fix.** Both use `Bridge.ParcelLogs`. Of a block that is refused, it reads the `Delivered` events, and then the `Held` events of each of their chunks.
The caller asks the Forwarder what still waits. The next transfer now arrives in 11.7 s, as the one before the flood did.

**Cost.** Such a block costs a query for each chunk that it delivers, and a call for each parcel that waits. An audit with a progress file keeps the parcels that
left in it, and asks about them at each run.
