Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestScaleWipedMonitorOnAYearOldBridgePausesAThiefInTime|TestScaleStartOnAYearOldBridge)$'

# A new monitor never started on an old bridge with a pruned node

**How it showed.** With a limit of 2,000 blocks a query, a monitor with an empty disk never finished its first step on a bridge 60
days old, and a forgery stood.

**Cause.** It searched the logs for the last resume, found its head's state pruned by then, and began again.

**Fix.** The contract's state names the last pause and resume, so the first step reads only state. See
[monitor-start-up.md](../monitor-start-up.md).

**Test.** On a made-up year of history, behind 128 states and 2,000 blocks a query, 39 thefts are each paused within 30 s. All
fail when the monitor insists on the state at deployment.

**Cost.** None.

**Tried against it.** Thefts before the start, in its first seconds and after it, at each second of Ashgrove's block.
A second reading found that the made-up year delivered each entry as it was queued, which the monitor can now prove premature. Its
tests have a year of timely deliveries instead.
