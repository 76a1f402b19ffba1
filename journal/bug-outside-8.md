Status: open
Test: go test ./internal/signer -count 1 -run '^TestAStateThatTimedOutLeavesNoGapInTheRecentHeights$'

# A signer left a gap in its recent heights after its node had timed out

**How it showed.** In the outside check's story `changes`, on an overloaded machine, the distant signer lost its Ashgrove node for 33 s. It came back at height 55, and served
the checkpoints of the heights up to 52, and of 55. It never served those of 53 and 54, though signer.md says that it signs the last 32 heights after a gap. Nothing false was signed.
In a second run it left out three heights of Brindle, also after a timeout.
A quorum needs signatures of one height, so the harm is a delay where it needs this signer and another that is behind.

**Cause.** `window.readState` marks a block as tried before it asks, and a state that only earlier heights need is asked for once, in case the node has pruned it.
A timeout counts as that one try. The signer's log has one for block 23, which is lane 2's final block at height 54.

**Test.** It is expected to fail. One read times out, and fifteen blocks later three of the recent heights are missing. With a timeout not counted as a try, none is.

**Cost.** None.
