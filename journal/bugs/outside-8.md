Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAStateThatTimedOutLeavesNoGapInTheRecentHeights$'

# A signer left a gap in its recent heights after its node had timed out

**How it showed.** In the outside check's story `changes`, on an overloaded machine, the distant signer lost its Ashgrove node for 33 s. It came back at height 55, and served
the checkpoints of the heights up to 52, and of 55. It never served those of 53 and 54, though signer.md says that it signs the last 32 heights after a gap. Nothing false was signed.
In a second run it left out three heights of Brindle, also after a timeout.
A quorum needs signatures of one height, so the harm is a delay where it needs this signer and another that is behind.

**Cause.** `window.readState` marked a block as tried before it asked, and a state that only earlier heights need was asked for once, in case the node has pruned it.
A timeout counted as that one try. The signer's log has one for block 23, which is lane 2's final block at height 54.

**Fix.** No try counts while the head still needs the state. After that it is given up when the node refuses it, or has left three requests unanswered.

**Test.** One read times out. Before the fix, three of the recent heights were missing fifteen blocks later. The story was not played again.

**Cost.** A node that never answers for an old state is asked for it three times, and not once.

**Tried against it.** A further reading ran the test under the race detector, and otherwise only read the change. It found nothing.
Another ran it, and found the gap again after three failed steps: [signer-20](signer-20.md).
