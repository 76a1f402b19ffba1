Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAMemoryOfTheLastReleaseCoversAnAbsenceLongerThanTheLookback$'

# After an upgrade from 530cbd75, the monitor skipped the start of a long absence

**Found by** reading the fix of [monitor-85](monitor-85.md).

**How it showed.** While the monitor was down for its upgrade, a gift hid a loss. With the loss older than `lookback`, it returned with no pause and no alert.

**Cause.** The old `memory.json` does not say when the monitor first started, so it counted as an empty disk.

**Fix.** Only a bookmark that has seen no block gets that date. Without one, `lookback` cuts nothing short.

**Cost.** A monitor that is upgraded in the middle of its first catch-up reads further back than `lookback`, in the background.
