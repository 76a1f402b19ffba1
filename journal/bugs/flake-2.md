Status: fixed
Test: go test -race ./internal/tools/admin -run TestABridgeMovesWhateverStateItIsIn -count 5

# Two in-memory ledgers raced on their shared clock

**What happened.** `TestABridgeMovesWhateverStateItIsIn` failed under the race detector, in one run. A pause reads both ledgers at once, and this test's nodes make a block whenever they are asked for their head. Both moved the one clock.

**Fix.** The test rig guards the clock with a lock. The product was not at fault.
