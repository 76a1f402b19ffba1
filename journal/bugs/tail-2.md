Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestNoBlockIsFilledWithProofOfAFarCheckpoint$'

# Under a low `max_tx_gas`, full blocks carried almost no releases

**Found by** a lead from an independent test, which the simulation confirmed. At 3,000,000 a transaction, three blocks in a row paid 9, 105 and 138 releases of a backlog, where one can pay 10,000.

**Cause.** A coordinator hears of a height checkpoint before it has all the lane checkpoints up to it. If the proof of that far checkpoint just fitted a transaction, each batch
carried thousands of entries and paid a few. It sent four blocks' worth of those at once, and the good batches queued behind them.

**Fix.** Behind others, a full batch waits if it carries over two checkpoints of proof, and over 16 entries for each that it pays. A block's first batch never waits, so releases go on without lane checkpoints too.

**Cost.** While signers can give no lane checkpoints, such a gap is crossed at one batch a block.
