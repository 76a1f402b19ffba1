Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^(TestSequencerCatchUpPausesNothing)$'

# The monitor paused an honest bridge after a sequencer's stall

**How it showed.** After a stall of 60 s, the catch-up blocks carried old timestamps, and their mints looked early.

**Cause.** The review of past deliveries dated them by the destination's timestamps.

**Fix.** The review pauses only if `max_backdating` bounds how old a timestamp can be, and otherwise raises `suspicious`. What the
monitor sees happen, it dates by its own clock.

**Test.** Three cases fail when the review trusts the timestamps. The simulation draws catch-up blocks and excuses no pause for
them.

**Cost.** [monitor-5](monitor-5.md): a true mint that came early in the monitor's absence only alerted, until signers were made to
wait out a stall. The test keeps its case for a Brindle for which they do not wait.

**Tried against it.** Stalls of one and of eight minutes, on either ledger.
A second reading added a catch-up that is followed by a reorg of up to seven blocks, in the monitor's absence. Nothing paused.
After monitor-5, the stall of 60 s was played again with real signers and Brindle's default confirmations, and nothing paused. `false-alarms-short-branches.toml` passed unchanged.
