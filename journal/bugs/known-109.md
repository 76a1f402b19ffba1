Status: not fixed
Test: go test -C lab ./sim -count 1 -run '^Test(AReorgThatComesWithTheNextBlockCostsOnlyThatBlock|TheBlockAfterAReorgOfAshgroveMakesItGood)$'

# P5 is missed in some cases with three honest signers up

**Found by** the review of 0.4.0, which collected the cases from this journal. Nothing was changed for them, and none was measured again. This entry says which part of each is the ledger's.

| Case | Its arithmetic | Whose |
| --- | --- | --- |
| Releases took 74.0 s through a reorg of six blocks ([the outside check's `peak`](../outside-runs.md)) | That is the time to the release that survived. The first came in 23.6 s. A reorg of six blocks of 12 s undoes a release that was made 60 to 72 s before, and no sender can repeat it until then | The ledger's |
| 33 s behind a tip that doubles in each block ([outside-12](outside-12.md)) | A release waits up to 12 s for its first block, and 12 s for each that it loses. So 30 s allows one lost block, and a stranger who sees the mempool can take the second with any bid under `max_fee_gwei` | The ledger's, short of paying that maximum for every crowd |
| 42.8 s in a reorg on saturated cores ([F7](F7.md)) | The block that comes with a reorg is lost, which makes 24 s. The rest was not traced. In two later runs it was the stand-in's late blocks | The ledger's, as far as traced |
| Releases to individuals stop at 250 a second | A release to a holder takes about 12,000 gas, and to a new one 29,000. Ethereum's target of 30,000,000 gas in 12 s is 208 or 86 a second, if nobody else uses it, and twice that only while the base fee rises | The ledger's |
| Mints took 39 to 78 s, all to new holders, with both coordinators 150 to 500 ms from their nodes ([coordinator-31](coordinator-31.md)) | At 29,000 gas a mint, a transaction holds about 570, so peak needs over six of twelve blocks. A distant coordinator beside a rival reaches fewer | **Ours.** The idea that a batch carries those ahead of it is still untried. One near coordinator gives 16 s |
| Mints took 36 s and 65 s through the gateway at five times peak, on 14 saturated cores ([the runs](../scenarios-at-the-target.md)) | The Minter takes about 1,900 mints a block. Of the 18,000 that become final with each Ashgrove block, the last thus waits 10 s. A halt of Brindle or of the coordinators drains at only 400 a second more than arrives | The floor is the design's. The rest is not told apart from the lack of cores, and needs both scenarios played whole on 32 quiet ones |

`lagging-reorg` was started once more, on seven cores of an overloaded machine. Its ledgers made half of their blocks, so it shows nothing, and was ended.
