# Where the time goes

**The problem.** Before choosing what to speed up, we need to know what the main job waits for. The report gives only the whole time from finality to delivery.
`trestle-lab phases` watches a running network from outside, and times each *wave*: the lane 0 transfers of one source block, from when the first node has the block that makes them final.

**The run.** `gateway.toml` at its full rate: 1,500 deposits and 1,500 signed burns a second through one gateway, for 2,000,000 users, with two signers down and Ethereum's limits on both ledgers.
It was cut to 108 s of traffic, with confirmations of 2, 3 and 4, so that six runs fitted an hour. That hides the rise of the base fee, which stops this rate after about ten minutes ([gateway-half-hour](gateway-half-hour.md)).
All processes shared one otherwise idle virtual machine with 32 AMD EPYC cores, so no time is spent on a real network.

```sh
trestle-lab run short-gateway.toml --out result &
trestle-lab phases result/network.json --duration 3m   # once that file exists
```

## The table

It is the run of 9a176455 whose cores waited least for their host. Times are seconds after finality: the median of 9 waves of deposits or 108 of burns, with the worst wave in brackets.

| Phase | First | Half | 90% | Last | Tail | The limit | Why the last were last |
| --- | --: | --: | --: | --: | --: | --: | --- |
| Ashgrove's 9 nodes have the block | 0 | 0.10 | 0.15 | 0.15 (0.21) | 0 | not counted | They execute it after its maker. A validator was last in most waves; validators also answer the load |
| The 3 signers have signed | 0.08 | 0.10 | 0.11 | 0.11 (0.18) | 0 | their nodes' time | No signer was last in over 44% of the waves |
| **17,100 deposits are minted** | 1.11 | 6.10 | 9.13 | **10.09** (10.18) | 0.96 | **9** | They waited for others: the Minter takes one delivery a block, and nine did not quite hold the wave |
| Brindle's 9 nodes have the block | 0 | 0.28 | 0.32 | 0.32 (0.74) | 0 | not counted | The same work on each. None was last in over 20% |
| The 3 signers have signed | 0.27 | 0.29 | 0.31 | 0.31 (0.55) | 0 | their nodes' time | None was last in over 42% |
| **1,425 burns are released** | 6.85 | 6.85 | 6.85 | **6.85** (11.95) | 0 | **6, and 12 at worst** | They waited for Ashgrove's next block, which takes a whole wave |

| Single requests | Typical | Slowest 1% | The limit of the 1% |
| --- | --: | --: | --: |
| Acknowledged | not reported | 0.069 | one synced commit |
| From then to the source's block | not reported | 12.38 | 12 |
| Finality to mint | 5.06 | 10.12 | 9 |
| Finality to release | 5.94 | 11.95 | 12 |
| Sending to spendable, for a deposit, with these short confirmations | not reported | 35.5 | 33 |
| The same for a burn | not reported | 16.0 | 14 |

**How the limits are counted.** An Ashgrove block makes 18,000 deposits final, in all lanes. A delivery has at most 16,777,216 gas, and a mint of this mix takes about 8,400, so one holds 2,000.
That is nine deliveries, if each is full to the last unit of gas. The Minter takes one in each block of a second, and the first block is a second away. A release cannot come before Ashgrove's next block, which is 1 to 12 s away.
Sending to spendable adds the wait for a source block, and one more block to confirm it. With the default of eight confirmations, a deposit takes 72 s more.

## What the processes did until 90% of a wave was minted

Each process was sampled every 47 ms. It counts as on disk if any thread was, and otherwise as computing if any thread could run. Sending is part of the kernel's time.
"Queued" is the time for which threads were ready and had no core. Each row is one process, or the mean of those that are alike.

| Process | Computing | On disk | Waiting | Cores: own code | kernel | queued | It waits for |
| --- | --: | --: | --: | --: | --: | --: | --- |
| The leading gateway | 76% | 0% | 24% | 0.95 | 0.30 | 1.48 | requests, and its database |
| The other gateway | 66% | 0% | 34% | 0.39 | 0.19 | 0.92 | the same |
| A validator of Brindle | 60% | 2% | 38% | 1.27 | 0.16 | 0.89 | the next second |
| A signer's node of Brindle | 39% | 1% | 59% | 0.59 | 0.07 | 0.37 | the next block |
| A validator of Ashgrove | 30% | 0% | 70% | 0.22 | 0.06 | 0.33 | the next block |
| The active coordinator | 16% | 0% | 84% | 0.08 | 0.03 | 0.20 | the Minter's next slot |
| An API replica | 13% | 0% | 87% | 0.08 | 0.03 | 0.15 | the next block |
| A signer | 5% | 0% | 95% | 0.02 | 0.01 | 0.06 | the next block |
| The monitor | 4% | 0% | 96% | 0.02 | 0.01 | 0.04 | the next block |

The last column is from the design, and was not sampled. PostgreSQL was not sampled either; it used 56 CPU seconds in the whole run.

## What that says

- **The bridge's processes mostly wait, and mints are within 13% of their limit. Releases are at theirs.** Faster signers or coordinators would gain nothing: signing adds at most 0.03 s to its node's import.
- **The rule of one delivery a block sets the mint's time.** The wave needs 151,000,000 gas, and beside the burns Brindle has about 40,000,000 a block to spare. So a destination that takes several deliveries a block could finish in about 4 s.
- **What users wait for is confirmations,** which only a filler can remove.
- **Brindle's nodes are the busy ones.** They take 0.3 s for each block of a second, and up to 0.74 s. At twice the load, that is where a block would first be missed.
- **Acknowledgements have the least slack.** The gateway's threads were queued for longer than they ran, on a machine that was under half busy. The cause is not traced. The sampling itself, and the host, may be part of it.

## Against 47ddc915

The two commits ran in turn, with a new seed for each pair. The checker found every payment right in all six. **Four missed the scenario's 100 ms for acknowledgements,** two of each commit, and that figure rose with the time that the cores waited for their host.

| Seed | Commit | Mint p99 | Release p99 | Acknowledged, p99 | Both gateways, CPU s | PostgreSQL, CPU s | Gas in a Brindle block | Waited for the host, s |
| --- | --- | --: | --: | --: | --: | --: | --: | --: |
| 70111 | 47ddc915 | 10.13 | 11.98 | 0.086 | 265 | 57 | 35,600,000 | 50 |
| | 9a176455 | 10.12 | 11.95 | 0.069 | 247 | 56 | 33,300,000 | 4 |
| 70112 | 47ddc915 | 10.49 | 11.97 | **0.407** | 271 | 57 | 35,600,000 | 493 |
| | 9a176455 | 10.16 | 11.93 | **0.185** | 275 | 65 | 33,600,000 | 362 |
| 70113 | 47ddc915 | 10.13 | 11.97 | **0.147** | 264 | 56 | 35,600,000 | 228 |
| | 9a176455 | 10.11 | 11.92 | **0.106** | 271 | 63 | 33,400,000 | 115 |

So the fixes between them cost no time that shows here, and PostgreSQL up to 14% more CPU. Brindle's gas fell by 6%, which is what the new token's loops save. It is still over the 30,000,000 at which the base fee stays level.

## Peak and five times peak, against 47ddc915

47ddc915 and e4adbd82 played `five-peaks` and `real-peak` in turn, each with its own lab, and with a new seed for each pair. Both files were cut to 96 s of traffic, with confirmations of 2, 3 and 4 on Ashgrove.
They ran side by side, on 20 and 12 cores of an otherwise idle machine. The checker found no violation in any of the twelve runs, and all drained. Times are p99s in seconds, and a cell has 47ddc915 first and e4adbd82 second.

| Scenario | Seed | Mint | Its worst minute | From submitting | Release | Its worst minute | From submitting |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `five-peaks` | 93101 | 10.01, 10.01 | 10.92, 10.01 | 34.98, 34.84 | 12.20, 12.11 | 12.23, 12.14 | 15.79, 15.91 |
| | 93102 | 10.02, 10.00 | 10.02, 10.00 | 35.05, 35.04 | 12.12, 12.11 | 12.13, 12.12 | 15.76, 15.76 |
| | 93103 | 10.01, 9.99 | 10.01, 10.00 | 35.00, 34.80 | 12.12, 12.11 | 12.12, 12.11 | 15.93, 15.91 |
| `real-peak` | 93101 | 2.14, 2.06 | 2.14, 2.06 | 34.83, 34.85 | 12.15, 12.06 | 12.15, 12.06 | 15.54, 15.62 |
| | 93102 | 2.06, 2.07 | 2.06, 2.07 | 34.91, 34.93 | 12.04, 12.05 | 12.06, 12.05 | 15.63, 15.66 |
| | 93103 | 2.06, 2.04 | 2.06, 2.04 | 34.79, 34.85 | 12.04, 12.04 | 12.05, 12.04 | 15.98, 16.06 |

**The main job is no slower, and no faster.** From finality, the new code was at most 0.01 s behind. From submitting, it was 0.02 to 0.08 s behind in every pair of `real-peak`, and between 0.21 s ahead and 0.12 s behind in `five-peaks`. Seeds move those figures by more.
The first run of 47ddc915 waited 492 s for its host's cores, and the others at most 13 s, so that pair shows no gain. In the other two, the processes' CPU time differed by under 6%. Runs this short say nothing of the base fee's rise.
