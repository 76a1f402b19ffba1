Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestReleasesToIndividualsFillSmallBlocks$'

# Releases fell behind while small blocks of Ashgrove stayed half empty

**Found by** a lead from an independent test, which the simulation confirmed. With blocks of 30,000,000, 120 releases a second to individuals never caught up, in blocks that were 46% full.

**Cause.** Batches shrank for the end of a block only where it held over two whole transactions. And they shrank to an eighth of it, even if that was nearly all proof.

**Fix.** Each batch asks for what those ahead are expected to leave, and for at least three times its fixed gas and proof.

| Gas of a block | `max_tx_gas` | Releases in each of four blocks: before | After |
| --- | --- | --- | --- |
| 60,000,000 | default | 3,893 to 4,264 | 3,865 to 4,180 |
| 30,000,000 | default | 1,124 to 1,135 | 1,649 to 1,935 |
| 15,000,000 | default | 326 to 336 | 637 to 807 |
| 8,000,000 | default | 164 to 173 | 240 to 313 |
| 8,000,000 | 3,000,000 | 35 to 314 | 302 to 310 |

Blocks under 6,900,000 were left for [tail-1b](tail-1b.md).

**Cost.** Blocks of 60,000,000 hold about 1% fewer in a backlog. In smaller ones a release takes up to a third more gas while it lasts. Two coordinators in an overload of 30,000,000 had 15 reverts in 12 blocks, and not 1.
