Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^910006067$'

# One false `payout_gas` raises the coordinator's prices for an hour

**Found by** an old seed of the simulation, whose story changed with the new ends.

**How it showed.** A node gave the Escrow's `payout_gas` as zero for one block. Fifty seconds later, a batch asked for 894,038 gas under a `max_tx_gas` of 826,174.

**Cause.** The batch of that block was planned 203,000 gas too low. Its estimate, and then its receipt with the true `payout_gas` added, taught a surcharge of 114,540. That stayed after the true value was back,
and was large enough to count as a repricing, which lets batches exceed the setting.

**Fix.** A new `payout_gas` clears what was learned, and has the next batch simulated. A receipt is judged with the value that its batch was planned on.
