Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestALiarThatTakesAPauseCannotStateAFeeCap$'

# One lying node of three could keep a pause from being sent

**How it showed.** A second reading of [monitor-6](monitor-6.md). The liar answered a pause with "underpriced", and named a tiny fee cap in the same sentence.
The monitor believed the cap, which did not cover the base fee, and sent no further bid.

**Cause.** "Underpriced" is a vote that the node has a pause. The panel returned the words of the reply that completed the majority, and a liar can time its own to be that one.

**Fix.** A majority that took the pause is plain success. A refusal already needed the same words from more than half.

**Test.** It failed before the fix.

**Cost.** None.

**Tried against it.** Only by reading: of the other replies that can be a liar's, a revert and a missing block, the monitor acts on the kind and not on the words.
A further reading ran the test, went through the liar's other replies to a pause, and found only [monitor-19](monitor-19.md).
