Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestABacklogFillsHalfOfAVerySmallBlock$'

# A block of under 6,900,000 gas stayed two thirds empty while releases waited

**Found by** a second reading of [tail-1](tail-1.md), whose entry had called this a limit. It has been shown only in the simulation.

**How it shows.** With blocks of 6,000,000, the fullest of three used 1,874,902 gas, and 1,636 releases to individuals still waited.

**Cause.** Such a block takes one batch, which asks for far more gas than it uses.

**Fix.** Each batch asks for what those ahead will leave of the block, while that is half as much again as its fixed gas and proof. The next then opens another block, and asks for all of it.
The fullest block now uses 3,736,877 gas, and three blocks release 652 in place of 364.

The wrong guess was that smaller batches would spend the rest on proof. Proof and fixed gas take under a third of what they use.
