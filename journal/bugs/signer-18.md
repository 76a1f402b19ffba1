Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestUnderATagMissingLogsDelayOnlyLaneCheckpoints$'

# Under a tag, missing logs kept signers from agreeing on any height

**How it showed.** Found by reading, and then shown by the test. Three signers' nodes report the tag 0, 5 and 10 blocks late, keep their states, and fail every query of logs.
The manual says that this delays only lane checkpoints. But the signers agreed on 117 deposits when at least 278 were due.

**Cause.** The error about a lane checkpoint ended the step before the shared blocks were signed. Each signer then signed only the block that its own node had tagged.

**Fix.** The shared blocks are signed whenever the step has signed a height, whatever else it has to report. That height is published first.

**Test.** The case above. It failed before the fix.

**Cost.** None. A shared block whose state the signer has not seen, and the node has pruned, still needs the logs.

**Tried against it.** The other tests under a tag, and the simulation.
A second reading saw its test fail with the fix undone, and found that the fix caused [signer-31](signer-31.md).
