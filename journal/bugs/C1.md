Status: fixed
Test: go test ./internal/chain/bridge ./internal/services/signer ./internal/services/coordinator ./internal/services/monitor ./internal/services/api/index ./internal/tools/audit ./internal/engine/following -count 1 -run '^Test.*(HugeBlock.*|LargeBlocksAreReadInPages|ABacklogDrainsInBoundedMemory)$'

# One block of 72,000 small deposits stopped all deposits for good

**How it showed.** The block's logs were more than the 64 MiB that a reply may be. Signers, coordinators, the audit and so the
repair failed on it for ever.

**Cause.** A block was only ever read whole.

**Fix.** Every log of an entry has its lane and its chunk of 64 entries as topics, and every reader asks for a bounded number of
chunks (`bridge.LaneReader`). A height checkpoint needs no logs at all.

**Test.** The reader, the signer, the coordinator, the monitor, the index, the audit and the client each have a test with a block
that is too large for their node to give at once. With the chunks left out of the query, each failed; the index's did so in its
fixture, which expects them.

**Cost.** The events have a new format, so the contracts must be deployed anew.

**Tried against it.** The scenario flood, unchanged, passes: all 200,000 deposits of its block were minted, at 4,080 a second.
Ordinary deposits behind them waited up to 49 s.
A second reading ran the tests and read the lane reader, but did not play the flood again. The 49 s are the flood itself, since a
lane is delivered in order and the block held eleven minutes of peak traffic; P5 is promised at peak. Two logs that are altered to
agree can get a false lane checkpoint signed, but only by a signer whose own node lies, which SECURITY.md counts as dishonest.
