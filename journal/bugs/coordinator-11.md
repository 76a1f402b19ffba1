Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestAFullCheckpointIsMintedAtAHighBaseFeeUnderGethsCap|TestPeakIsMintedInPartsAtAHighBaseFeeUnderGethsCap|TestACheckpointIsMintedInBlocksThatCannotHoldIt)$'

# Under geth's fee cap, a full checkpoint of deposits waited for a base fee under 59 gwei

**How it showed.** 490 mints need a limit of 16,700,000 gas. At a base fee of 70 gwei that is over 1 ETH, so a default geth refused the transaction, and the lane waited.
A chain whose blocks could not hold a checkpoint after a repricing stopped it in the same way.

**Cause.** The Minter took only whole checkpoints, so that whoever wins every block could not hold it below peak.

**Fix.** The Minter has `deliverPart`. A coordinator cuts a checkpoint only if it cannot send it whole, and then fills each transaction, across checkpoints.
Once a lane is announced ([contracts-8](contracts-8.md)), a part must be as large as a checkpoint. The exception is a base fee at which a checkpoint costs over 1 ETH, where it must be worth a third of one.

**Test.** The original case, which failed before. Peak at 70 gwei has a p99 of 12 s. Blocks of 6,000,000 gas take 1,000 mints to new holders. The test of contracts-8 has a rival that tries parts of one entry.

**Cost.** A rival can waste the Minter's blocks with small parts until the coordinators have announced, and the rule for small deliveries does not bind a part. Above 51 gwei, one that wins every block can hold
the Minter below peak, at a third of an ether a block. If checkpoints are cut for another reason than the fee, a stranger's announcements can hold the parts to four blocks in twenty, where nothing moved before.
From about 75 gwei, one transaction a block under geth's cap cannot carry peak. A new deployment is needed.

**Tried against it.** A stranger that announces everything at 70 gwei has no honest part refused. The seeds' attacker and dawdler now ask the Minter for parts too.
A second reading ran announcers at 48 to 70 gwei, under which P5 held, and rivals at 48 to 59 gwei. It played the limits above, which break P5, and are open as [contracts-21](contracts-21.md) and [coordinator-32](coordinator-32.md).
