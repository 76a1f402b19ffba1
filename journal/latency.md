# Where a mint's time goes

**Problem.** The baseline's mint p99 was 3.5 to 3.9 s on a quiet machine, against a floor of 2 s. Releases were at
12.9 s against 12, which is the time that Ashgrove takes to build a block, and left nothing to win.

## The staircase

Both ledgers start their blocks on whole seconds. So a mint's wait is no smooth sum. It is a race: from the start of
Ashgrove's slot, the block must be built, executed by three signers' nodes, signed, gathered and sent before Brindle's
next second begins. Each second that is missed costs a whole one. Then a block's 3,600 deposits need two batches, and
the p99 is the second batch of the worst block. In the benchmark's runs, nearly every Ashgrove block is on one of two steps:

| The first batch makes the Brindle block that starts | That block's p99 |
| --- | --- |
| 2 s after Ashgrove's slot | 2.3 to 2.5 s |
| 3 s after | 3.1 to 3.5 s |

## What was in the race

| Part | Baseline | Now | What changed |
| --- | --- | --- | --- |
| Building the block, before the clock starts | 0.86 s | 0.49 s | The leader warms the trie first ([ledger-storage](ledger-storage.md)) |
| A signer's node executes it | 1.06 s | 0.67 s | The same warming, on eight readers |
| The signer reads the new block's 3,600 logs | in the race | not in it | What a block makes final was read seven blocks ago. The signer signs first, and reads afterwards |
| The coordinator reads the same logs | in the race | not in it | They are fetched in the background |
| The coordinator reads Brindle between two batches | 4 round trips | 2 | The settlement is read after sending |

The first two rows are medians for one validator and one follower. The others were not timed apart. On loopback they
are small beside the import; at 80 ms and above peak they cost whole Brindle blocks ([separate-machines](separate-machines.md)).

## The result, and what we cannot claim

Baseline and 1ff76ef in turn, on one otherwise idle 32-core virtual machine, with seeds not used before:

| Seed | Baseline p99 | Now | Full blocks on the lower step, of 18: baseline, now |
| --- | --- | --- | --- |
| 9101 | 3.47 s | 3.34 s | 0, 7 |
| 9102 | 3.94 s | 2.51 s | 3, 18 |
| 9103 | 3.48 s | 3.33 s | 1, 9 |

The medians differ by 0.15 s, which is less than the baseline's own range. **So this work did not show the p99 to improve.**
One block in eighteen on the upper step is enough to put it there. What did move is how often the race is won: 4 blocks of
54, then 34. The run that won every time is also the one whose processors waited least for their host (21 s in all, against
146 and 365 s).

A second round, with 2099cd8 and shorter runs, gave 3.29, 3.39 and 3.38 s against 3.46, 2.58 and 2.57 s. There the medians do
differ by more than the baseline's range, but one run was worse than any of the baseline's. Again the slow one waited most
for its host. So on a quiet machine the p99 is probably on the lower step, and a busy one puts it back.

## Wrong guesses, and what was left

- We had expected the bridge's own work, signing and gathering, to be the thing to tune. A signer uses 0.05 of a core.
  The race is almost all go-ethereum executing a block that has nothing to do with the deposits being delivered.
- A signer could skip that by trusting the new block's header before its node has executed it. That would be a
  shallower finality in all but name, and was not tried.
- The path storage scheme imports 0.2 s faster, at twice the memory and 84 s to recover from a kill.
- One batch instead of two would take a second off. It needs entries of 34 bytes, and two addresses are 40. The way
  round is to store entries on Brindle while they wait for depth, and deliver them by reference. At 200 gas a byte of
  code that is 10,400 gas an entry, about half as much again as a mint, for a third of them. It would also lift the Minter's
  ceiling of 2,450 a second. It was not built: Ashgrove's block size gives out first, at about 2,050.

## c177944 against 7c56a28

7c56a28 and c177944 played `peak.toml` in turn on an otherwise idle machine of 32 cores, with seeds that were not used for tuning.
To fit six runs, the traffic was cut to 200 s and the drain to 34 s, which leaves out the deposits that were still waiting for confirmations.

| Seed | Mint p50, p99: 7c56a28 | c177944 | Release p99: 7c56a28 | c177944 |
| --- | --- | --- | --- | --- |
| 9411 | 1.54 s, 2.52 s | 1.46 s, 2.47 s | 12.67 s | 12.68 s |
| 9412 | 1.51 s, 2.59 s | 1.51 s, 2.57 s | 12.66 s | 12.63 s |
| 9413 | 1.53 s, 2.64 s | 1.51 s, 2.54 s | 12.65 s | 12.63 s |

Latency is unchanged. A delivery takes 0.8% more gas on Ashgrove and 2.9% more on Brindle, and sending takes about 3.5% more.

| Service | CPU seconds: 7c56a28 | c177944 | Peak MiB: 7c56a28 | c177944 |
| --- | --- | --- | --- | --- |
| Signer | 8.9 to 10.0 | 4.9 to 5.2 | 79 to 85 | 46 to 47 |
| Coordinator | 13.1 to 16.1 | 14.2 to 16.3 | 85 to 94 | 71 to 75 |
| Monitor | 12.5 to 13.3 | 2.6 | 59 to 60 | 46 to 47 |
| API | 18.8 to 20.3 | 22.2 to 23.4 | 212 to 246 | 165 to 169 |
