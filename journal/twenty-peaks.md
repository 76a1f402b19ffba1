# Twenty times peak

**Question.** What gives way at 6,000 + 6,000 transfers a second, on ledgers with room?

**Answer.** Nothing, on 32 quiet cores. With fewer, it is the machine's cores, three quarters of whose work is Brindle's nine nodes. The bridge's ten processes take 1.6 cores together.

| Cores | Traffic | Mints a second | Mint p99 | Release p99 |
| --- | --- | --- | --- | --- |
| 10 | 100 s | 3,368 | growing, so stopped | |
| 20, with builds on the machine's other 12 | the whole file, stopped at 270 s | 4,358 | 50 s and growing | at most 15.3 s for any block |
| 32 | 96 s, twice | 5,905 and 6,117 | 16.1 and 10.8 s | 12.8 and 12.5 s |
| 32, on a host that kept them waiting for 2,000 s | 96 s | 4,154 | 54.3 s | 17.7 s |
| 32, about 55% busy, at 28e8834 | the whole file, which **passes** | 5,769 | 17.6 s | 13.7 s |

The short runs had confirmations of 2, 3 and 4. The last run shared the machine with one light network, and one that was draining.

## Before and after

df5ff7c and 66f49b2 played the 96 s in turn, three times each. Between them are the [ledgers' storage](ledger-states.md), the index's, and a standby that prices one piece of mints in eight.
The first pair had the starved host, where both failed, and the old one delivered 2,084 mints a second. These are the other two.

| | df5ff7c | 66f49b2 |
| --- | --- | --- |
| Mint p99, s | 12.5, 12.3 | 16.1, 10.8 |
| Release p99, s | 14.0, 14.7 | 12.8, 12.5 |
| Building a Brindle block, 90th percentile, ms | 922, 882 | 774, 748 |
| CPU of the whole network, s | 2,226, 2,263 | 1,803, 1,822 |
| of a Brindle validator | 315, 318 | 221, 221 |
| of a Brindle follower | 120, 122 | 119, 121 |
| of an API server | 76, 79 | 32, 32 |

We had estimated a ceiling of 3,900 a second before these changes. With 512 KiB transactions and 32 cores, the old commit carried 6,000 too. Since followers gained nothing,
the validators' gain is probably the standby's.

## Each service beside its floor

From 24 s of the run on 20 cores. The floor is about 1 µs for a transfer: decoding its hex, folding it into the running hash, and appending it to a file. An index's writes add 9 µs.

| | Cores | µs a transfer | Largest parts |
| --- | --- | --- | --- |
| Signer | 0.06 | 5 | JSON 32%, the running hash 22% |
| Monitor | 0.03 | 2.5 | JSON 32%, the collector 17%, the running hash 13% |
| Coordinator | 0.31 | 30 | JSON 26%, planning 11% |
| Standby coordinator | 0.45 | 44 | planning 40% |
| API server | 0.24 | 20 | the index's commit 39%, JSON 35% |
| Load and checker | 0.15 | 12 | |
| Ashgrove follower | 0.07 | | |
| Ashgrove validator | 0.5 to 0.8 | | `eth_call` 55% |
| Brindle follower | 0.9 | 205 a mint | reading the trie 25%, compacting and flushing 20%, the EVM and its reads 16%, hashing and committing 11% |
| Brindle validator | 2.0 to 2.3 | | `eth_estimateGas` and `eth_call` 41 to 44% |

JSON in all the services together is under half a core of 15, so it was left alone.

## The next limits

1. **Cores.** At 4,358 mints a second the network took 15 cores by its profiles, and the 20 were 90% busy. All nine nodes load their tries at the same moment, while the leader builds the next block.
   A delivery of about 15,000 mints then takes it 1 to 4 s, and each late block loses the Minter a slot.
2. **Pricing.** The coordinators' simulations reach all three validators, and take about 3.5 cores there. Asking one node would save two thirds of that, but would let a lying node make mints late.
   Payouts are now priced [once a round for each recipient](every-block.md).
3. **The leader's one goroutine.** On 32 cores its slowest tenth of blocks took 0.75 to 1.4 s to build. It executes, hashes and stores a delivery in turn, so we expected it to stop
   not far above 10,000 mints a second. It stops sooner, as the next section shows.

## 10,000 + 10,000

28e8834 played the same file at that rate for 84 s, with a burst cap of 400,000,000 and confirmations of 2, 3 and 4. Every transfer ended once. Releases kept up, at a p99 of 14.3 s.
Mints reached 7,078 a second, and their p99 was 41.8 s. The 32 cores were 75% busy. Two light networks started during the drain, which lengthened the last waits.

| | CPU seconds in the whole run |
| --- | --: |
| Brindle's leader | 405 |
| Its other two validators, each | 357 |
| Its six followers, each | 166 |
| Ashgrove's nine nodes together | 194 |
| The two coordinators | 48 and 38 |
| An API server | 43 |
| A signer | 12 |
| The monitor | 9 |

The limit is the leader's one goroutine. Of 31 blocks with over 100,000,000 gas, the median had 154,000,000, took 1.00 s to build (at most 1.95 s) and 0.22 s more to apply.
Blocks are then late, and 8.4% more gas went on deliveries that reverted, against 2.4% at 6,000. We did not trace those reverts. A delivery that is sent
[by the ledger's schedule](every-block.md) reverts when the producer is late, which would explain them.

The nodes' profiles of this run were not captured, so the table of the section above is the newest by function. Separate machines were not tried, since they would not shorten one goroutine's work.
