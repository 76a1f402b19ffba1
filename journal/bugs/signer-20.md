Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAnOutageLeavesNoGapInTheRecentHeights$'

# A signer still left a gap in its recent heights after a longer outage

**How it showed.** In a further reading of [outside-8](outside-8.md). The node gave heads but no state for 14 blocks. The signer then served three of twelve checkpoints. Nothing false was signed.

**Cause.** An outage used up the three tries of every state that only earlier heights need.

**Fix.** An unanswered request counts only if the node has given the head's state.

**Test.** That case. It failed without the fix.

**Cost.** While a node gives no state at all, the older ones are asked for at each step.

**Tried against it.** 240 outages of up to twelve steps, with and without new blocks, and with half of the requests failing. 65 left a gap before the fix, and none after it.
A second reading saw its test fail with the fix undone.
