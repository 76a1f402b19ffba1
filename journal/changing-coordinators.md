# Changing coordinators at five times peak

**Problem.** `five-peaks-failover` passed, but its worst minute of mints had a p99 of 32.1 s. Its reorg puts 42,400 deposits into one block, which take 24 of the Minter's blocks.
The Minter has only a sixth to spare, so each block that it loses afterwards takes five more to make up. The logs showed three losses, and none needed a hostile rival.

| Cause | Change | With it | Without it |
| --- | --- | --- | --- |
| A leader that restarts or thaws sends at once, beside the standby that has taken over | It first reads the block before the head. If others delivered in the head and it did not, it watches | No batch reverts | 16 revert in the test. At five times peak, a restart put copies in three of Ashgrove's blocks, with up to 3,600,000 gas in each |
| A frozen coordinator forfeits its turn after two blocks. The other counted those as lost races, and waited for a turn of its own | Only a block that a rival delivered in counts as lost | The turn costs 2 blocks | 6 blocks, three times in three minutes |
| Two that take turns each opened a turn before reading the last block, with a copy of the other's batch. That minted about 130 of 1,800, and kept the contest going | Only a coordinator that is far from its node aims at a turn | A full batch | One block in 12 was lost, and at times one in 6 |

With all three, the worst minute of mints took 24.0 s, and their p99 over the run fell from 29.95 s to 22.0 s. The gas wasted on reverts fell from 2.3% on Ashgrove and 1.6% on Brindle to 0.0% on both.
That is one run each. The first shared its cores, and the second had faster ledgers and about 38,800 deposits in its largest block, so the latency overstates the gain.
The p99 of releases rose from 20.1 s to 22.2 s: the standby now keeps the job, so its freeze costs a second block. Their worst minute stayed at 24 s.

**Options for the first.** Starting every coordinator as a standby is simpler, but a lone one that restarts would lose a block of releases. So would one that stood aside for any delivery, beside a stranger who
delivers a trickle. It therefore stands aside only while the head delivered at least half of what it could deliver next. The price is two requests at a start, and that the configured leader does not get its job back.

**A wrong guess.** At first no reserved block counted as lost. Against a rival that uses its turns for one lane, coordinators at 500 ms then fell behind: a p99 of 21 s, against 14 s.

## The standby's prices

Each Brindle validator that served both coordinators used 360 s to 400 s of CPU in that run, and a node that only followed used 185 s.

| Option | Outcome |
| --- | --- |
| Ask one node of three | Not built. A liar's high prices would cut batches to a quarter, and nothing would show it |
| A standby prices nothing | Not built. It would expect 445 mints a block, and accept a rival at a quarter of the pace |
| A standby prices one piece in eight, and starts again when it takes over | Kept. Two coordinators make 1.125 requests where they made 2 |

It forgives a rival an eighth of its pace, which is more than a sample is usually off by. No batch rests on a sample.

In the second run a validator used 85 s to 111 s more than a follower, against 175 s to 215 s. The followers had also become 30% cheaper, so the ratio is the fairer figure: from 2.0 to 1.7.
