Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestADeepReorgDoesNotCostARoundTripForEachBlock$'

# A deep reorg stopped a signer for one round trip for each block

**How it showed.** In a test for [signer-16](signer-16.md), a signer took six steps to read a branch of 36 blocks. With 96 confirmations, a reorg of 94 blocks and a node
half a second away, a final deposit waited 55 s for its signature. It was a delay. By reading, the default confirmations allow at most seven such round trips.

**Cause.** The window was meant to read a new branch 16 headers at a time. It knew of a fork by the replaced block at the same height, but had always deleted that block by then.

**Fix.** From eight blocks below the head, a replaced block is kept until its rival's header has been read. Shallower reorgs are read as before.

**Test.** The case above, in simulated time. It took 55 s before the fix, and takes 8.5 s.

**Cost.** Up to 15 needless requests for headers after a deep reorg.

**Tried against it.** The random histories of [signer-15](signer-15.md), with reorgs of up to 58 blocks.
A second reading saw its test fail with the fix undone.
