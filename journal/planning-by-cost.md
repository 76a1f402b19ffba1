# Planning deliveries by what they cost

**Problem.** Under Ethereum's limits the bridge held peak with a mint p99 of 8.1 s, and failed at twice peak. The new contracts mint to a returning holder for 8,500 gas and to a new one for 25,600.
They release to a partner for 480, and to a blocked one for about 14,000. A coordinator that budgets the worst for every entry gains nothing from that.

**The floor.** A block of Ashgrove makes 12 s of deposits final at once, and each Brindle block takes one transaction. With 2% new holders that holds 1,900 mints, so peak needs 2 blocks and five times peak 10.
A release cannot arrive before Ashgrove's next block, so its p99 is at least 12 s. One delivery of 18,000 releases takes 8,600,000 gas.

## Knowing the cost

| Option | Outcome |
| --- | --- |
| Learn the mean from receipts | Not built. Anyone can follow cheap mints with costly ones, and each surprise reverts 16,000,000 gas |
| Estimate each batch | Not built. The Slot refuses a simulation in a block that has its delivery, which in a backlog is every block. It would also put several executions between a block and the next batch |
| Ask whether each recipient holds the token | Not built. The token does not tell a holder who has cashed out from a new one, and it would take 1,500 requests a second |
| Simulate the custodian's `mintMany` or `payRows` for pieces of a lane, before they are final | Kept. It needs no signatures, knows no token's prices, and shows who is refused |

A piece's estimate does not say which of its mints are the costly ones, so a batch that takes part of a piece counts those first. With pieces of 256 a transaction held 1,819 returning holders, and with 64 it holds 1,868.
The price is the nodes' CPU. At five times peak, each Brindle validator that served both coordinators used 133 s to 152 s, and a node that only followed used 61 s.
So deposits are not priced where `max_tx_gas` is so high that bytes limit a batch anyway.

A payout to an individual still counts at `gas_per_entry`. A transaction holds 382 in place of 560 to 1,400, which adds about 2% to their gas.

## What each change gains by itself

These are from `lab/sim/capacity_test.go`, on the real bytecode and a simulated clock. Each row has only that one change switched off. Gas is for one block's releases.

| | Mint p99 at peak | At five peaks | Deliveries and gas at peak | At five peaks |
| --- | --: | --: | --- | --- |
| The floor | 2 s | 10 s | 1 | 1 and 8.6M |
| All changes | 2 s | 10 s | 2 and 2.4M | 2 and 8.9M |
| Without prices | 8 s | 43 s and growing | 10 and 5.7M | 46 and 27.5M |
| Without timing | | | 12 and 6.5M | 12 and 13.2M |

No release waited over 12 s in any row.

| Change | With it | Without it |
| --- | --- | --- |
| A block's worth in flight, in place of 20,000 entries | A backlog of 100,000 releases takes one block | 20,000 a block |
| Timing, in the block after a reorg of six that shuffles their deliveries | 4 batches revert | 71 |
| A spoiled turn counts as a turn, between lanes 1 and 2 | All keep P5 | Lane 1 waits 31 s |

On real processes, with 150 s of traffic, in one run each on a machine that was busy with other work:

| Scenario | Mint p99 | Release p99 | Ashgrove's gas a block: mean, and most |
| --- | --: | --: | --- |
| `real-peak` | 2.10 s | 12.05 s | 9.34M, 10.13M |
| `five-peaks` | 10.17 s | 12.14 s | 27.18M, 29.06M |
| `five-peaks`, with pieces of 128 and looser bounds | 12.16 s | 12.10 s | 27.14M, 29.14M |

No batch reverted. Other tokens need no prices of their own. With exact estimates, a transaction held 640 new or 1,914 returning holders of the bridge's token, 520 or 1,268 of version 1's, and 449 or 900 of Circle's.

## A smaller planner

Every run now names its limit, so a batch does exactly what was planned however late it is. That removed the search for batches that survive a delay, the lanes whose cursor was unknown, and three ways to cut a checkpoint.
What is left divides the caps' room and then takes an entry of each lane in turn. Planning a block's releases together also removed `makeWay`, which replaced batches in flight for the sake of a large transfer.

**The checkpoint size is 256 both ways.** A batch can end anywhere, so the size no longer limits it. A smaller one means fewer entries carried as proof, and a smaller full delivery, which must fit under a node's fee cap.
At 128 a key that takes 100 ms for a signature would fall behind five times peak. At 490, new holders of Circle's token would not fit a transaction.

**Receipts.** A node cannot be asked for a receipt without its logs, and a full batch has 1,900 of them. The fee that the account paid gives the gas, and only a batch that succeeded uses over half of its limit but not all.
So the receipt of a large batch of mints is read only if that arithmetic fails. The gain is small: between the two runs of `five-peaks`, which differed in more than this, the leader went from 37 s of CPU to 34 s, and the standby from 32 s to 35 s.

## Wrong guesses

- That a mint costs 550 gas besides the custodian's call and its calldata. The test that showed so reused holders within a batch. It is about 800, and the difference made coordinators learn a surcharge at their first estimate.
- That releases can be held back in full blocks too. Large batches then missed the gaps that small ones had fitted, and releases waited 35 s.
- That sending should always stop a round trip before the block is due. The last second's releases then missed their block. It stops early only while a cap leaves something out.
- That a batch which cannot be simulated at the head should give way to one that can. That one opened the next block, and a large release waited 30 s. It now only stands in for the simulation.

## What timing costs

A coordinator that dies just before it sends loses the whole block's releases, and not only the last seconds'. The longest wait is the same as when it died just after a block, but it is reached more often.
That made [coordinator-104](bugs/coordinator-104.md) more frequent, so [light traffic is no longer held](coordinator-review.md). A partner that is blocked after its releases were priced costs one block: at five times peak the p99 was 24 s.
