Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestPeakKeepsP5AtAVeryHighBaseFeeFromAFarNode$'

# At a very high base fee, a coordinator far from a capped node could not send peak's batches in time

**How it showed.** At 250 gwei under geth's fee cap, peak takes 144 batches a block ([coordinator-21](coordinator-21.md)). A coordinator 200 ms from its node could send 60, and releases fell behind.

**Cause.** Each transaction waited for the node's answer to the one before, because a refusal changes the fees and the size of the next.

**Fix.** Once 16 are in flight, each batch that is accepted is followed by up to 32 in one round trip. One that fails is sent again alone. If that fails too, or it is over the fee cap, those behind it are abandoned and
planned again. Fee bumps and cancellations of so many go in groups too.

**Test.** It was an expected failure, and passes. `TestAGroupLeavesNoGapInTheNonces` has the failures.

**Cost.** Batches that were accepted behind a failed one must be replaced, for an eighth more, and may revert if they are not.

**Tried against it.** One and two coordinators, 200 ms and 500 ms away, at 120, 250 and 400 gwei: no release waited over 21 s. Where the least tip also rose by half, the longest wait was 36 s, against 35 s beside the node at any base fee. 3,000 simulated seeds passed,
and so did 600 with groups from the first batch on. Stock geth took 256 transactions in groups, and their 256 replacements, over WebSocket and HTTP, and included all in one block.
A second reading sent, bumped and cancelled groups in a model mempool, with lost requests, lost replies and a restart. 400 seeds left no gap and no wrong call, but the tips ran away ([coordinator-40](coordinator-40.md)).
