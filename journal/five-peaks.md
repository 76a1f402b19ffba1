# Five times peak under Ethereum's limits

**Problem.** With 60,000,000 gas a block and 16,777,216 a transaction, version 1 held peak with a mint p99 of 8 s and fell behind at twice peak. [Compact contracts](compact-gas.md) and
[planning by cost](planning-by-cost.md) were meant to carry five times peak, and those entries say what each change gains by itself. These runs ask whether real processes do carry it, and where each mix stops.

[Earlier figures](earlier-figures.md#method) has the method, and [runs.csv](../docs/results/runs.csv) every run. Only those figures were kept, and not the reports.

## The targets

| | Mint p99 | Release p99 | Mean and most gas in an Ashgrove block |
| --- | --- | --- | --- |
| `five-peaks`, whole, on 12 quiet cores | 10.10 s | 12.13 s | 27.74M, 29.2M |
| The same on 32 cores with a load average of 43 to 72 | 10.13 s | 12.11 s | 27.64M, 29.2M |
| `real-peak`, whole, on 6 cores | 2.13 s | 12.07 s | 9.53M, 10.3M |
| `real-peak`, short, three seeds | 2.04 to 2.05 s | 12.05 to 12.06 s | 9.41M to 9.47M, 10.4M |
| Version 1, in turn with those | 8.01 to 8.02 s | 12.10 to 12.12 s | 26.20M to 26.56M, 28.8M |

The latencies are at their floors of 10, 2 and 12 s. The 10M for `real-peak` is met as a mean, and not by every block.

A whole run takes 13 minutes, half of which is the deepest lane's confirmations. So the comparison and the mixes had 150 s of traffic, Ashgrove confirmations of 2, 3 and 4, and at most 150 s to drain.
Both versions played the same file. The whole `real-peak` shows what the shortening hides: 0.1 s and 1% of the gas.

**One change came after these runs.** The coordinator now gathers releases only after two blocks with 512 or more. A short `real-peak` at cdfeacc, with seed 81401 and a tenth of the users, made 43 deliveries in place of 31.
Its mean rose from 9.41M to 9.93M, and its fullest block to 13.8M. That fits one block at the start that was not gathered, and would put a whole run near 9.8M. No whole run was repeated.

**What it cost elsewhere.** A signer's memory went from 47 to 63 MiB, and a coordinator's from 58 to 74. `admin status` makes 114 requests in place of 33, and takes 2.0 s in place of 0.7 s from nodes 100 ms away.
One short run of `peak`, in single transfers, had a mint p99 of 3.38 s. That is inside the [earlier range](measured-version-1.md) of 2.70 to 3.41 s, but its median of 2.39 s is above the earlier 1.55 to 2.06 s.
A whole one had 4.20 s on the overloaded machine. Neither was alternated with version 1.

## The highest rates

Each mix was first overloaded by a fifth or more. It was then played at 98% of what the overload had delivered. A p99 under 30 s proves little in 150 s, so we also compared the worst second of three successive 40 s windows.

| Mix | Offered | Worst wait in the three windows, s | Delivered | Gas allows | Share |
| --- | --: | --- | --: | --: | --: |
| 2% new | 1,770 | 12, 12, 12 | | | |
| | 2,200 | 23, 31, 40 | 1,813 | 1,907 | 95% |
| 25% new | 1,220 | 13, 14, 14 | | | |
| | 1,550 | 24, 34, 44 | 1,245 | 1,318 | 94% |
| 100% new | 590 | 12, 13, 13 | | | |
| | 760 | 25, 35, 44 | 607 | 656 | 93% |
| USDC | 1,770 | 12, 13, 14 | | | |
| | 2,200 | 23, 31, 40 | 1,813 | 1,907 | 95% |
| A blocked partner | 1,770 | 12, 12, 12 | | | |
| | 2,200 | 20, 17, 20 | 1,814 | 1,907 | 95% |
| Singles | 67 | 3, 2, 3 | | | |
| | 90 | 3, 3, 3 | 69 | 75 | 92% |
| Individuals (releases) | 250 | 12, 12, 12 | | | |
| | 295 | 20, 21, 25 | 276 | 385 | 72% |
| | 450 | 61, 84, 100 | 280 | 385 | 73% |

- **At 98% there is little slack.** A lost Brindle block takes about 40 s to make up. USDC's waits rose by a second in each window, and one short run cannot tell two lost blocks from a slow drift.
- **Releases to individuals are far from their floor.** Blocks averaged 44M gas with a backlog waiting. The likely cause is that a payout is budgeted at 40,000 gas and uses 12,000, so a delivery asks for about 16M and uses under 5M.
  A block that has used 44M cannot admit another. We have not tested that, or tried smaller deliveries.
- **With a blocked partner or singles, an overload waits in Ashgrove's mempool.** Deposits took 29 s and 52 s at p99 to enter a block, which the time from finality does not show.
- **Singles at 67** had a release p99 of 22.3 s, and wasted 4.7% of their delivery gas on Ashgrove. At 61 they had 12.4 s and wasted none.

## What went wrong

- We expected a network to start in a minute. Three or four that built their genesis at once took over three, so our time limit cut three runs short. The checker failed those as incomplete, and found no safety violation.
  Two were the overloads with 25% new holders, with 7 and 1,457 deposits left. The third was individuals at 275, whose releases took 13 s until then. So 275 may hold, but only 250 has been shown to.
- The runs of individuals at 275 and 295, and the second overload with 25% new holders, kept their data in memory to start sooner. That did not help.
- The report's `sustained_rate` includes the drain, in which no deposits compete with releases. For individuals at 450 it is 280, where seconds 30 to 150 alone give 257.

## Gas from end to end

The aim was that no transfer costs over 3% more than in version 1, counting its sending and its delivery, except one with a text reference in a batch.
[docs/gas.md](../docs/gas.md) has every pair, and [lab-on-permanent-contracts.md](lab-on-permanent-contracts.md#comparing-gas-with-version-1) the method.

| Transfer | Change |
| --- | --- |
| A batched deposit to a returning holder | -72% |
| A batched burn to a partner, and one signed by its user | -74% and -84% |
| Any other mint or release in a delivery of 20 or more, but for the next two rows | at most +2.0% |
| A text reference in a batch, which costs 24,600 to send | up to +337% |
| **Missed:** a burn of a whole balance with no reference | +4.5% to +8.7% |
| **Missed:** a delivery of one entry | up to +7.2% for a mint, and +18.8% for a release |
| **Missed:** a refunded single deposit with no reference | +3.9% |
| **Missed:** a debt together with its payment | up to +30% |

## Why the mint p99 stays at 10 s

A block of Ashgrove makes 18,000 deposits final, and the p99 is the 17,820th. Nine deliveries would have to hold 1,980 each, and they hold 1,860. So the floor is 9.1 s, and the result is one block above it.

| A delivery of 1,980 mints | Gas |
| --- | --: |
| Its limit | 16,777,216 |
| What it would use, at the 8,310 a mint of a run with busy holders | 16,450,000 |
| What the coordinator would ask for, at 8,806 a mint and 425,000 more | 17,860,000 |

The bound would have to come within 2% of the use, and is 8.6% above it. By the simulation and arithmetic, 230 of the excess for each mint is a busy holder's second mint, which is warm, and could be counted exactly.
Another 130 is the error of `eth_estimateGas`. About 360 is in the bounds on the Minter's own code, which must also hold for the ends of earlier releases, and so could only be learned from receipts.

It was not built. A batch that runs out of gas loses its block, and mints then count at a new holder's price for a minute, which at this rate breaks P5. With 2% to spare, twenty holders who empty their accounts at an issuer's token would cause that.
The gain is one second on a figure that is already below the 12 s of releases. A destination that [takes several deliveries a block](filling-blocks.md#mints-where-a-block-takes-several-deliveries) has a floor of 3 s.
