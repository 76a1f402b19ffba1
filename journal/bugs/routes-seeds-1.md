Status: fixed
Test: go test -C lab ./sim -run 'TestEveryRoutesNodesKnow|TestLateClaimsBehind|TestOnlyFullBlocksExcuse'

# Three of 3,500 seeds with several routes failed by the simulation's own mistakes

No service changed, and no money was astray.

## 2000103637: a payout stalled for 31 s

The lasting fault "tips stay high" doubles the tip that blocks want, and has the nodes suggest it. The price belongs to the ledger, but the suggestion belonged to one route's view of it.
So a fault of route 1 left route 0's nodes suggesting 1 gwei for good, on the same Ashgrove. Its coordinator, a lone standby, took over after 11 s and then needed two bumps, of three blocks each.
That is the fault "tips soar", under which P5 is not promised. Every route's nodes now suggest the tip. The judge is unchanged.

**A wrong guess.** A sender keeps a suggestion for 30 s, and that looked like the cause. But the first bump would then have been enough.

## 2000103863: a claim reverted with no known cause

Both coordinators offered to enlarge a claim 3,598 s after it was made, and the next block came at 3,601 s. That is the known cause "a late block", which the judge proves by running the claim again at the planned time.
It ran the claim on the state that the block's earlier delivery had left, and the caps cannot be read at a time before their last spending. It now runs the block's earlier transactions at the planned time too.

**A wrong guess.** The first change ran all of them. The first late claim then succeeded, and spoiled the second. Those that reverted are now left out.

The two reverts remain. The Vault does not show when a claim was made, and a coordinator offers at most one in ten minutes for a lane.

## 2000103166: another route's flood made deposits late

The broken route's 200 onward burns put 150 deposits into one block of the second route. That route's coordinators had drawn 1,182,174 gas for a transaction, which held nine mints, and its Minter takes one delivery a block.
So the flood needed 17 full blocks. The coordinators were 500 ms from their nodes, where the story "flood" allows 2 s for each delivery, or 34 s. The judge allowed 28 s in all.

| Option | Verdict |
| --- | --- |
| The carrier forwards a flood slowly | No. Anyone may call `forward`, or make the same deposits at the Vault, so the second route would gain no promise, and honest onward transfers would wait |
| The Minter serves direct deposits first | No. A lane is one chain of hashes, and is consumed in order |
| The judge allows the pace of the story "flood" | No. That is a block for each checkpoint, or 150 here |
| The judge leaves out only the blocks whose delivery had no gas left for another checkpoint | Chosen |

It does so only in the flooded variant, and only for the mints of the other routes. Their payouts, and every unused or partly used block, count as before. With the default limits this flood fits one delivery.
docs/routes.md now says that onward transfers use the second route's blocks.

**Second reading.** The first two changes correct the model and the replay, and leave every limit as it was. The third is looser, but only on a flooded Minter and only by blocks whose one delivery was full, which no bridge could better. A flood of onward transfers therefore does cost the second route time, as any load beyond its blocks would.
