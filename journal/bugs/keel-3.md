Status: fixed
Test: go test ./internal/services/coordinator/onward -run 'TestNodesThatGiveNoLogsLoseTheirTurns|TestAHugeEstimateStopsNothing'

# One node of three that gave no logs stopped all onward transfers

**Found by** the review of 0.4.0.

**How it showed.** The nearest of three home nodes answered every `eth_getLogs` with an empty list. Deliveries went on, onward transfers stayed in the
Forwarder, and no alert fired. They also stopped when one node hung and another gave a huge estimate of gas.

**Cause.** An eager quorum takes logs from its quickest node, until its caller finds a lie and calls `Rotate`. The relayer did, and the carrier never.

**Fix.** The carrier calls `Rotate` when the Forwarder's balance shows that more is missing, and after each search that has not found it. It reads
all parcels again after `Misled`. An estimate above the limit is checked by a call with that limit. The alert `OnwardNotFound` covers a majority of such nodes.

**Cost.** The first transfer after the fault took 16 s, against 12 s. After a gift to the Forwarder, the carrier's nodes always vote on logs, and the alert opens one ticket.
