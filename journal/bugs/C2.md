Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestScaleFastBlocksFromAFarNode$'

# A signer 500 ms from its node fell behind without limit

**How it showed.** With 1 s blocks and a quorum that needed such a signer, the p99 of releases was 81 s.

**Cause.** It made three requests for each block, one after the other.

**Fix.** It keeps a window of recent blocks by hash. A new head costs one round trip and a gap two, and logs are read in a loop of
their own.

**Test.** The test has four blocks a second and a round trip of up to 400 ms, and allows the signer to be 2 s behind. The old
follower is gone, so the fix cannot be undone; the original case, the scenario far-nodes, failed at 7c56a28.

**Cost.** None.

**Tried against it.** The scenario far-nodes, unchanged, passes with a p99 of 2.1 s for releases.
A second reading ran the test and read the window, and found nothing.
