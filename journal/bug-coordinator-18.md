Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestASlowRivalDoesNotHoldUpReleasesInNearlyFullBlocks$'

# In nearly full blocks, another coordinator's copies hold up releases

**How it shows.** In a model at peak whose blocks have a fifth to spare, one coordinator is limited to 2,000 releases a block, and the other has the default limits. Releases wait 53 s after three minutes, and
the wait grows. With half to spare, the worst seen was 36 s. A coordinator that dies while both are sending can cause one wait of 36 s, through the batches that it leaves in the mempool.

**Cause.** Both start at the cursors. Whenever the slow one comes first, the other's copies of the same entries take the rest of the block. The faster one does not hold a higher tip, so they take turns at coming first.

**What was tried.** Outbidding after a block of wasted copies, and holding that tip for 16 blocks, kept most cases under 30 s. But it also set two healthy coordinators bidding, and failed the test of
[coordinator-9](bug-coordinator-9.md). Waiting for a second such block passed that test, and left waits of up to 70 s. Always outbidding brought back [coordinator-13](bug-coordinator-13.md), and did not help. None was kept.

**Until then.** Give all coordinators the same limits, or stop the slower one.

**Tried against it.** A second reading ran the test and both remedies, and tried no other fix. With the same limits, no wait exceeded 12 s. After the slower one is stopped, the backlog clears slowly:
in the third minute the longest wait was 37 s, against 62 s with both running.
