# Using every block of the Minter

**Problem.** The first run of `gateway-failover.toml` (98c682a, 20 cores) failed with a mint p99 of 44.1 s, against 30 s. A reorg of Ashgrove put 70,000 deposits in two blocks.
The Minter takes about 1,850 a block while 1,500 arrive, so the wait is about 27 s with a delivery in every block, and each lost block takes five more to make up.
Of Brindle's blocks 363 to 398, 11 had no delivery. The validators' logs show why.

| Blocks | What the logs show | Cause |
| --- | --- | --- |
| 370, 371, 373, 375 | They used 50M to 56M of 60M gas, and the coordinator logged no bump | The sponsor's burns tipped the same and were older. A bump waits 2 s, and by then the batch was old enough to get in |
| 381, 383, 385, 393, 396, 398 | Both followers applied the block before each over 1 s after its slot | A batch waited for news of the one before. Sending early needed four late batches in a row |

The eleventh was lost to Brindle's own reorg.

## Ties

| Option | Outcome |
| --- | --- |
| Tip an eighth over the suggestion | Not built. Nodes suggest what recent blocks paid, so a coordinator that is alone on a ledger would raise its own tip by an eighth every 30 s |
| Add a wei once a block is full, as at the Vault | Not built. It loses the first block of every burst |
| Bump after one block in place of 2 s | Not built. A batch that was only late would be bumped too |
| Always add a wei | Kept. It costs nothing, and comes before everyone who follows the suggestion |

## Late news

Nothing tells a coordinator whether an overdue block has not been made or has not been shown. If it has not been made, an early batch meets the one before it and reverts.

| Attempt | Outcome |
| --- | --- |
| In a backlog, send early once the head is 1.5 block times old | A clock that is 3 s ahead makes every head that old, and batches met in the simulation of full blocks |
| The same, also for a distant coordinator whose batches have met | It undid that coordinator's wider gaps. The longest wait was 20.3 s, against a limit of 20 s |
| Count the gap from when a batch went | A wait of 0.3 s for prices was added to every gap, and a distant coordinator used 7 blocks of 10 |
| Measure from the quickest news of 64 blocks, plus a quarter of a block | It needs no right clock. But the simulation's producer is up to a second late, and batches met where no news had been late |
| Do that only for 600 blocks after a batch has missed its block | A batch that waited for its turn counted as a miss. Against a rival, p99 rose from 14 s to 20 s |
| Never do it while the Slot is contested | One lost race, which a reorg can feign, switched it off for 64 blocks |
| Count no miss during a contest, and stop after two lost races | Kept. The simulation's rule for reverts is unchanged |

I first counted a miss from the newest block that had been announced. When two blocks are announced close together, that hides the lost block, so it counts from the head that was read.

## What each change gains by itself

These are blocks without a delivery in `internal/services/coordinator/pace_test.go`, on a simulated clock. Each row has only its change switched off, except that the second and third lack the fourth too.

| Change | Case | With it | Without it |
| --- | --- | --: | --: |
| The wei | 20 blocks filled at the suggested tip | 0 | 6 |
| Sending early | 29 blocks, with the failed run's delays | 0 | 8 |
| Sending early | 16 blocks, of which 12 are shown 1.1 s late | 0 | 4 |
| Counting each gap from when the last batch was due | 28 blocks, with late news and every third step missed | 0 | 1 |

The standby also stepped in without either of the first two changes, and does not with them.

In the scenario's second run, with these changes, blocks 364 to 397 delivered 60,200 mints, which is 33 full batches in 34 blocks. Blocks 364 to 398 of the first run delivered 45,700.
The gateway had also changed in between, so that gain is not the coordinator's alone.

**What remains.** The first late block in 600 still costs one. A block filled at a higher tip costs itself, and three in all if the news takes over a block,
because a spoiled batch then uses the nonce of its replacement. I had expected two.

## The nodes' work for appraisals

At twenty times peak, appraisals took 0.8 core on a Brindle validator and 0.3 on an Ashgrove one. With 200 partners a piece of payouts ended after about 77 entries.
A round now asks about each recipient once, so 6,000 payouts to 200 partners take 4 requests in place of about 80. The nodes' CPU has not been measured again.

Mints still go to every node. With one node's word, a low price would run a batch out of gas, and all mints would then count at `gas_per_entry` for a minute, which is too slow for five times peak.
Asking only two of three would save a third at most, and was not built.

## A wider search

Of 7,400 more seeds of the simulation, three failed, and all three fail without these changes too. In seed 3504, a node's absurd cursor made an appraisal overflow and panic, which is fixed.
In seeds 3526 and 6530, one batch reverts for a reason that the simulation does not accept. That costs only gas.
