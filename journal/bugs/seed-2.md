Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSeedsThatOnceFailed$/^910006067$'

# A batch that fits `max_tx_gas` can exceed it by its spare gas

**Found by** the simulation, in a search of 25,000 seeds.

**How it showed.** After a node had misstated the gas of a payout, a batch of one entry that needed at most 713,575 gas asked for 833,575, under a `max_tx_gas` of 826,174.

**Cause.** A learned rise in prices lets batches exceed that setting, so that they keep their size. Small batches used the same allowance for their spare gas.

**Fix.** Spare gas ends at `max_tx_gas`.

**Cost.** A second rise in prices can revert one such batch.
