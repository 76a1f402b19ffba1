Status: open
Test: make build && taskset -c 0-11 bin/trestle-lab run lab/scenarios/mixed-peak.toml --out .run/mixed-peak

# Releases missed P5 on saturated cores, with three honest signers up

**How it showed.** At 7c56a28, in the first 230 s of `mixed-peak`, releases had a p99 of 42.8 s. The whole network and a recorder of its
clients shared 12 cores, which were full. It was seen once.

**Cause.** Not established. A shortage of CPU is likely: on 32 idle cores the slowest release of that window took 25.9 s.

**Fix.** None was aimed at it.

**Test.** There is no test that fails every time, so none is marked as expected to fail. The command takes twelve minutes, and the window is in
`report.json`, as the part of `release.series` up to 230 s.

**Cost.** None.

**Tried against it.** The scenario was played once at e022b56, pinned to 12 cores, without the recorder. The slowest of the window's 68,649
releases took 25.0 s, and the slowest mint 5.0 s. That does not show that it cannot happen on a fuller machine.
