# What the first contracts measured

These runs are all on the contracts of version 1, and each section is as it was written for its commit. [five-peaks.md](five-peaks.md) has the runs of the contracts that replaced them.

Times run from the publication of the block that makes a transfer final to that of the block that credits it. The floor
is the destination's next block: 2 s for mints at peak, when an Ashgrove block's deposits need two batches, and 12 s for
releases. In every run the [checker](../docs/scenarios.md) accounted for each transfer. The reports are in [results](results).
Each section names the commit that it measured. [Limits](../docs/limits.md) says when the bridge can be later than this.

## Peak, against the previous version

9d57691 and e818e1f played `peak.toml` in turn on an otherwise idle machine of 32 cores, with the new seed 73519. The traffic was cut to 148 s and the drain to 26 s,
which leaves out the 47% of deposits that were still waiting for confirmations.

| Run | Mint p50, p99: 9d57691 | e818e1f | Release p99: 9d57691 | e818e1f |
| --- | --- | --- | --- | --- |
| 1 | 1.60 s, 3.41 s | 1.74 s, 2.70 s | 12.78 s | 12.66 s |
| 2 | 1.55 s, 3.28 s | 2.06 s, 3.39 s | 12.74 s | 12.70 s |
| 3 | 2.06 s, 3.36 s | 1.78 s, 2.75 s | 12.67 s | 12.64 s |

Latency is unchanged: a run has only seven blocks of mints, so one that is a second later moves its p99 that much. The two coordinators together took 28.5 to 30.9 s of CPU, against 27.6 to 29.2 s.

## Under Ethereum's limits on both ledgers

9d57691 was run for three minutes on ten cores, with 60,000,000 gas a block and 16,777,216 a transaction. Three apps sent batches for returning customers, and releases went to 20 partners.

| A second, each way | Mint p99 | Release p99 | Gas in each Ashgrove block |
| --- | --- | --- | --- |
| 300 | 8.1 s | 12.1 s | 26,800,000 |
| 600 | mints fall behind, since the Minter takes 490 a block | 13.1 s | 52,200,000 |

The next section's figures for mints need larger transactions than Ethereum allows.

## Peak in Ethereum's block, and ten times peak

These runs are of bad540d, and their reports are in [results/bad540d](results/bad540d), with latencies thinned to the worst second of every twelve.
Each figure is from a single run unless its
row says otherwise, and a pair of times is the p99 of mints and of releases. Every run that finished was free of safety violations.
The machines were virtual, with 4 GiB for each core. Their processors can differ in speed by a factor of two, so compare single runs with care.

### On one machine

The whole network shared 8 cores, most of which the ledgers' nodes used. `make bench ONLY=<name>` repeats a row, except for `hostile`,
which is played with `trestle-lab run lab/scenarios/hostile.toml --out result`.

| Name | Work | Target | Measured |
| --- | --- | --- | --- |
| `app-peak` | Peak from three apps that deposit in batches, with burns to 20 partners, under Ethereum's gas limits | P5, at a mean of 30,000,000 gas a block | 1.1 s and 12.1 s, at **28,200,000 and 28,270,000 gas** on two seeds. The fullest block took 29,580,000 |
| `peak` | Peak in single transfers, with two signers out | 3 s and 13 s in each of five runs | **Missed for mints:** 4.55, 4.56, 4.52, 3.61 and 4.54 s. Releases took 12.5 to 12.6 s |
| `full-reorg` | Six full blocks are replaced at peak | 9 s for mints in the worst minute, on 12 cores | 7.4 s, on 8 cores |
| `ten-peaks` | 3,000 + 3,000 a second in batches, with the coordinator's default settings | P5 | **Missed:** 11.4 s and 219 s |
| | The same, with `max_entries_in_flight = 100_000` | P5 | 13.9 s and 13.7 s |
| | The same at 37bc688, where the lab sets it to 108,000, on another machine | P5 | 19.9 s and 15.4 s |
| `triple-peak` | 900 + 900 a second in single transfers | P5 | **Missed.** The run was stopped, and has no report |
| `failover` | Machines fail at peak | 10 s and 27 s in the worst minute | 6.6 s and 25.7 s |
| `hostile` | Lying signers, a hostile coordinator and a 6-block reorg, at peak | P5 in every minute | 11.4 s and 27.9 s in the worst minute |
| `hosted-nodes` | Peak, through distant providers that limit queries | 8 s and 18 s | 6.6 s and 14.5 s |
| `slow-rival` | Peak, while the leading coordinator delivers 70% of what arrives | P5 | 6.4 s and 22.4 s |
| `flood` | One block holds 200,000 deposits | no service above 256 MB | The API servers took 171 MiB and the others at most 66 MiB. Releases kept 13.6 s, and mints waited up to 49 s |
| `backlog` | 3,000,000 entries wait, and signers and coordinators are wiped | the first delivery in 60 s, then 1,200 a second | The first mint came after 2.0 s and the first release after 11.0 s. Then 4,399 mints and 1,645 releases arrived a second |

`app-peak` was played once more at d22a70e, which changes the Vault's payouts, and took 28,200,000 gas again. That figure depends on the app
[grouping each batch by lane](batches.md), and is for the stand-in dollar. Circle's USDC adds about 1,000,000.

- **`peak`** needs two Brindle blocks for each Ashgrove block's deposits, and they can start only when the signers' nodes have executed that
  block. Here all the nodes execute its 297,000,000 gas at once on 8 cores. With `app-peak`'s small blocks, mints took 1.1 s on such a machine.
  The target was set for 32 cores, where [three shortened runs](#peak-against-the-previous-version) met it.
- **`ten-peaks`** has 36,000 burns for each Ashgrove block, and by default a coordinator keeps at most 20,000 of a lane in flight.
  Releases therefore fell steadily behind. The default [now follows the traffic](bugs/coordinator-10.md), and the scenario has not been run since.
- **`triple-peak`** does not fit 8 cores and 32 GiB. The nodes used all of both, and the ledgers all but stopped making blocks.
  On 32 cores, cf0d8ff also missed it, with 19.8 s and 34.0 s, where an [earlier version](#earlier-measurements) had passed.
  Deposits waited up to 38 s for a block in that run, so Ashgrove itself was behind. The cause of the difference has not been established.
  On separate machines the scenario passes, as the next table shows.

### On separate machines

Each network had twelve machines, all 80 ms of round trip apart and laid out as in [the journal](separate-machines.md#layout).
They had 8 cores each, and the coordinators 2. For the cold start they had half as many. The runs at 2,000 a second and above
used `GOMEMLIMIT=8GiB`, and a `max_entries_in_flight` of 100,000 that was set by hand. That setting now follows the traffic by default.

```sh
trestle-lab plan --dir net --hosts alder,birch,… --scenario lab/scenarios/ten-peaks.toml
trestle-lab up --dir net --host alder   # on each host, with a copy of net
trestle-lab run lab/scenarios/ten-peaks.toml --out result --attach net
```

| Scenario | Work | Target | Measured |
| --- | --- | --- | --- |
| `ten-peaks` | 3,000 + 3,000 a second in batches | P5 | **10.2 s and 13.0 s.** No entry was carried twice |
| `hosts/fifteen-peaks` | 4,500 + 4,500 in batches | find the ceiling | **Past the ceiling.** Final transfers took 14.5 s and 22.8 s, but deposits waited 78 s at p99 to enter a block |
| `triple-peak` | 900 + 900 in single transfers | P5 | 7.4 s and 14.1 s, with the default settings and no gas wasted |
| `hosts/ceiling` | 2,000 + 2,000 in single transfers, with `gas_limit = 8_000_000_000` added for both ledgers | P5, with under 5% carried twice | P5 holds, at 14.4 s and 21.7 s. **Missed for waste:** Ashgrove carried 31% more entries than were delivered, and Brindle none |
| `hosts/cold-start` | Both coordinators start cold at peak | the first mint in 8 s | 3.3, 3.3 and 2.2 s after their start, in three restarts |

**The next ceiling is the size of an Ashgrove block.** At 4,500 a second, its blocks were at their limit of 7.3 MB, though they took only about a
second to execute. At 3,000 they held 5.7 MB, so we estimate that they fill at about 3,900. The Minter's 4,410 mints a block is close behind.

**Entries are still carried twice once blocks are full.** We counted the entries in the calldata of every delivery on the ledger. At 2,000 a second,
Ashgrove's blocks were full, and carried 789,507 entries to deliver 601,072. The excess was 65% before. After one block had room for only two
thirds of the waiting releases, the standby coordinator began to send too, and both went on until the traffic ended. Their reverted batches held
161,913 entries and cost only 2.6% more gas, but took space from deposits, which waited 27 s at p99 for a block. At 4,500 the excess was 26%.
[A later fix](bugs/coordinator-9.md) brought 32% down to 2% in a model of the first case. Neither run has been repeated.

**Not measured:** the alternating comparison of this version with the baseline, five full runs of `peak` on 32 cores, and an hour's run.
The `far-nodes` and `outage` scenarios, and the power cuts on separate machines, were not repeated either.

### The cost of one transfer

The prices are assumptions: $3,000 for the native token of both ledgers, with gas at 1 gwei on Ashgrove and 0.01 gwei on Brindle.
A rollup's fee for data is left out. Each cell adds the sender's gas to the delivery's, under Osaka with the stand-in dollar.

| | Deposit and mint | Burn and release |
| --- | --- | --- |
| Trestle, as measured in `app-peak` | 4,222 + 28,256 gas, **$0.014** | 51,877 + 3,737 gas, **$0.013** |
| Trestle, sent one at a time with no reference | 65,400 + 30,700 gas, $0.19 | 57,500 + 12,608 gas, $0.039 |
| Hyperlane, sent one at a time and delivered 100 to a transaction | 106,298 + 87,917 gas, $0.32 | 99,568 + 72,803 gas, $0.22 |

The last two rows come from version 1's gas and [Hyperlane's](../docs/performance.md#gas), for a mint to a new holder and a release to an existing one. They are the fair
comparison, because we did not measure Hyperlane with batched sends.

## Answers

`make bench ONLY=answers` starts a network with 12 s blocks, three nodes of each ledger and five signers, and asks each question 15 times at random moments.
A cell has the median and the worst time in ms, and in brackets the median number of requests to all six nodes together. The target with near nodes is 100 ms, and 500 ms for `audit` and `admin status`.

The CLI's times include its start and its connections. Go and the SDK are already connected. The SDK has one node of each ledger, and asks the API for all but a balance. It stays near the API, whose nodes are moved away.
These figures are from one run of 777d820 on a nearly idle machine of 32 cores. Near nodes meet the targets. With a signer frozen or a node hanging, the CLI's worst case is 109 ms.

**Near nodes**

| | CLI | Go | SDK | API |
| --- | --- | --- | --- | --- |
| balance | 40, 47 (30) | 3, 7 (24) | 4, 6 (3) | |
| quote | 39, 44 (27) | 3, 5 (15) | 3, 5 (0) | 1, 1 (0) |
| status, pending | 40, 44 (36) | 4, 6 (30) | 5, 7 (0) | 3, 3 (6) |
| status, final | 44, 50 (48) | 7, 9 (42) | 4, 5 (0) | 1, 2 (0) |
| status, unknown | 40, 43 (36) | 4, 7 (30) | 5, 7 (0) | 3, 3 (6) |
| empty list | | | 3, 5 (0) | 1, 1 (0) |
| `audit` | 47, 52 (45) | | | |
| `admin status` | 41, 49 (33) | | | |

**Nodes 100 ms away**

| | CLI | Go | SDK | API |
| --- | --- | --- | --- | --- |
| balance | 394, 410 (30) | 205, 208 (24) | 207, 208 (3) | |
| quote | 398, 433 (27) | 206, 207 (15) | 3, 4 (0) | 1, 3 (0) |
| status, pending | 497, 514 (36) | 309, 312 (30) | 107, 313 (0) | 105, 310 (9) |
| status, final | 702, 749 (48) | 513, 515 (42) | 4, 5 (0) | 1, 2 (0) |
| status, unknown | 498, 529 (36) | 308, 310 (30) | 107, 107 (0) | 104, 106 (6) |
| empty list | | | 3, 5 (0) | 1, 2 (0) |
| `audit` | 1114, 1124 (45) | | | |
| `admin status` | 705, 754 (33) | | | |

**One signer of five frozen**

| | CLI | Go | SDK | API |
| --- | --- | --- | --- | --- |
| balance | 52, 70 (30) | 5, 12 (24) | 5, 8 (3) | |
| quote | 58, 106 (27) | 5, 9 (15) | 4, 6 (0) | 1, 2 (0) |
| status, pending | 54, 101 (36) | 8, 16 (30) | 7, 13 (0) | 4, 8 (6) |
| status, final | 60, 104 (49) | 10, 26 (42) | 4, 9 (0) | 2, 5 (0) |
| status, unknown | 55, 109 (36) | 6, 12 (30) | 6, 9 (0) | 4, 11 (6) |
| empty list | | | 4, 6 (0) | 1, 3 (0) |
| `audit` | 61, 86 (45) | | | |
| `admin status` | 61, 84 (33) | | | |

**One node of three hanging, on each ledger**

| | CLI | Go | SDK | API |
| --- | --- | --- | --- | --- |
| balance | 49, 64 (20) | 5, 7 (16) | 5, 10 (3) | |
| quote | 50, 70 (18) | 4, 6 (10) | 4, 5 (0) | 1, 1 (0) |
| status, pending | 87, 109 (24) | 6, 14 (20) | 9, 34 (0) | 6, 26 (4) |
| status, final | 63, 86 (32) | 8, 17 (28) | 4, 6 (0) | 2, 4 (0) |
| status, unknown | 85, 106 (24) | 6, 11 (20) | 9, 33 (0) | 5, 28 (4) |
| empty list | | | 4, 7 (0) | 1, 3 (0) |
| `audit` | 63, 87 (30) | | | |
| `admin status` | 56, 72 (22) | | | |

**A flood of look-ups that find nothing.** `bin/trestle-lab lookups absent` asks for pending hashes, unknown hashes, new customers and quotes, 1,200 times a second for a minute, with a signer frozen.
At 777d820 all 72,000 were answered, with a p99 of 2.9 ms. The busiest node got 47.9 requests a second for them, under a `node_rate` of 50. About one pending hash in twenty was called `pending`, and the rest got the 404.

## At any distance, volume and age

Each row is one run of a3f21f5, with the whole network on one machine of 8 cores. The nodes compete for those cores, which
is why peak itself gives a mint p99 of 5.4 s and a release p99 of 12.8 s there. `make bench ONLY=<name>` repeats a row,
except for `outage`, which is [played as a scenario](../docs/scenarios.md).

| Name | Work | Target | Measured |
| --- | --- | --- | --- |
| `far-nodes` | The quorum needs a signer that is 500 ms from its nodes, under light load with 2 s blocks | P5 | p99 1.0 s for mints and 2.0 s for releases |
| `hosted-nodes` | Peak, through distant providers that limit queries | 8 s and 18 s | 6.5 s and 14.5 s |
| `slow-rival` | Peak, while the leading coordinator delivers 70% of what arrives | P5 | 7.4 s and 21.5 s; releases took 24.6 s in the worst minute |
| `slow-rival-30`, `slow-rival-95` | The same at 30% and at 95% | P5 | 7.4 s and 23.6 s (25.7 s in the worst minute); 7.4 s and 19.6 s |
| `flood` | One block holds 200,000 deposits | no service above 256 MB | The API servers took 169 MiB and the others at most 58 MiB. Releases kept a p99 of 13.2 s, and the audit answered in 0.03 s. Mints waited behind the flood for up to 85 s at p99 |
| `backlog` | 3,000,000 entries wait, and signers and coordinators are wiped | the first delivery in 60 s, then 1,200 a second | The first mint came after 1.9 s and the first release after 10.2 s. Then 2,448 mints and 1,645 releases arrived a second. Signers, coordinators and the monitor took at most 83 MiB |
| `outage` | No quorum for ten minutes at peak | cleared in 200 s | The p99 was under 30 s again 132 s after the signers returned for mints, and 151 s after for releases |

The flood is a mixture of batches and single deposits. With single deposits alone it passed too, with a release p99 of 18.3 s.
An API server once reached 258 MB in a flood on a crowded machine, so it has little room under its limit.

The remaining cases need no network. `make bench ONLY=scale` runs the real services against simulated nodes and a simulated clock.

| Work | Target | Measured |
| --- | --- | --- |
| The source makes a block every 250 ms, and the node is 200 ms away | signers at most 2 s behind | at most 1.75 s |
| A capped transfer waits for a day while lane 0 flows past it | flat memory | flat |
| A pruned bridge is a year old, with a billion transfers, at 50 ms a request | each starts in 60 s | signer 0.55 s, coordinator 0.85 s, monitor 0.3 s, audit 1.25 s. A repair is planned in 36 requests |

## With three keys stolen

`theft.toml` starts its thief at 150 s. The other rows move that start through one Ashgrove block. The target is 25,000,000 from each ledger.
Each row is one run of bad540d on 8 cores.

| The thief starts at | Minted on Brindle | Paid out on Ashgrove | Both ledgers were paused after |
| --- | --- | --- | --- |
| 144 s | 6,999,567 | 12,000,000 | 10.1 s |
| **150 s** | 11,999,567 | 24,000,000 | 15.3 s |
| 153 s | 8,000,000 | 24,000,000 | 12.2 s |
| 155 s | 6,999,567 | 12,000,000 | 10.1 s |
| 157 s | 15,999,567 | 24,000,000 | 19.2 s |
| 160 s | 13,999,567 | 24,000,000 | 18.2 s |

The Vault loses 12,000,000 for each Ashgrove block in which the thief lands before the pause. A pause that missed its block
would therefore cost 36,000,000, which is over the target. [Sizing](../docs/runbooks/sizing.md#the-burst-cap) gives the bound.

## Earlier measurements

The rows below were measured on earlier versions of the contracts and services, up to 7c56a28, and each report names its commit.
The same is true of the sections from here to [More signers](#more-signers).

| Work | Target | Measured | Command |
| --- | --- | --- | --- |
| Peak, 300 + 300 a second, two signers out | p99 mint 4 s, release 15 s | **2.5 to 3.5 s, and 12.6 to 12.8 s**, in six runs | `make bench ONLY=peak` |
| The same, drained to the end, with 2,000 API look-ups a second | the same; look-ups 50 ms | 2.5 s and 12.6 s. **Look-ups missed**, at a p99 of 65 ms | [api.md](../docs/running-the-api.md#the-benchmark) |
| Machines failing at peak | worst minute 10 s and 27 s | 6.3 s and 19.3 s | `make bench ONLY=failover` |
| Three times peak, one machine | 30 s | 10.4 s and 14.8 s. The first try missed, at 35.8 s for releases, until [a node's heap limit](ledger-storage.md#the-heap-limit-has-to-give-way) was fixed | `make bench ONLY=triple-peak` |
| Five times peak, machines 80 ms apart | 30 s | 11.4 s and 14.8 s | `lab/scenarios/hosts/five-peaks.toml` |
| Toward ten times | find the ceiling | **P5 is missed at 2,000 + 2,000** (17.1 s and 49.7 s), and throughput ends near 2,050 | `lab/scenarios/hosts/ceiling.toml`, `climb.toml` |
| A signer at peak | 0.1 core, 128 MB | 0.05 core, at most 111 MB. After an hour 116 MB, and 127 MB just after a wipe | `make bench ONLY=peak` |
| A coordinator at peak | 0.25 core, 256 MB | 0.09 core, at most 112 MB; no gas wasted on the other | the same |
| The monitor at peak | 0.25 core, 256 MB | 0.11 core, at most 64 MB | the same |
| An hour at peak, 80 ms apart | flat | flat: p99 4.1 s and 13.0 s over 2,159,565 transfers | `lab/scenarios/hosts/hour.toml` |
| A wiped signer signs again | 10 s | 6.7, 7.4 and 7.3 s | wiped by hand during that hour |
| 5, 9 and 19 signers | | [below](#more-signers) | `make bench ONLY="signers-5 signers-9 signers-19"` |

The scenarios in `lab/scenarios/hosts` are played as [Several machines](../docs/lab.md#several-machines) describes.
Only the six peak runs had a 32-core machine to themselves. The other one-machine rows are single runs beside builds and tests,
so they err slow. CPU is all that a service used, divided by the five minutes of traffic.

## Against the baseline

The first commit that worked, ad35778, and a later one in turn, on seeds that neither had seen. To fit six runs into the
hour, the drain was cut to 100 s, which leaves out the 1.5% of deposits that were still waiting for their depth.

| Seed | Mint p50, p99: baseline | 1ff76ef | Release p99: baseline | 1ff76ef |
| --- | --- | --- | --- | --- |
| 9101 | 2.30 s, 3.47 s | 2.16 s, 3.34 s | 12.92 s | 12.82 s |
| 9102 | 2.32 s, 3.94 s | 1.49 s, 2.51 s | 13.15 s | 12.66 s |
| 9103 | 2.32 s, 3.48 s | 2.05 s, 3.33 s | 12.86 s | 12.81 s |

And again with 2099cd8, which also runs the two API servers, and half as long a run:

| Seed | Mint p50, p99: baseline | 2099cd8 | Release p99: baseline | 2099cd8 |
| --- | --- | --- | --- | --- |
| 9201 | 2.04 s, 3.29 s | 2.03 s, **3.46 s** | 12.93 s | 12.70 s |
| 9202 | 2.03 s, 3.39 s | 1.45 s, 2.58 s | 12.88 s | 12.63 s |
| 9203 | 2.03 s, 3.38 s | 1.46 s, 2.57 s | 12.84 s | 12.73 s |

A mint's p99 is near either 2.5 s or 3.4 s, by whether every first batch catches a Brindle block. It now does in three runs
of six, where the baseline never did. In the other three there is no gain, and one was worse. The price was memory: the
largest node went from 1,290 to 1,560 MiB. Most of what remains above the floor is a
signer's node executing Ashgrove's newest block; [the journal](latency.md) has the breakdown.

## Under faults

Each dot is the p99 of the transfers that became final in one second. Releases make a sawtooth, since they wait for
Ashgrove's next block. To draw a run of your own: `go run -C lab ./bench/plot latency $PWD/OUT/report.json $PWD/plot.svg`.

![Latency over the failover scenario](results/failover.svg)

| Scenario, at peak | Mint p99, worst minute | Release p99, worst minute |
| --- | --- | --- |
| `hostile`: each lie of two signers and of a coordinator, a lagging node through a 6-block reorg, a rotation, 5% stuck | 9.5 s | 24.9 s |
| `lagging-reorg`: the only honest signer in reach is 40 s behind, so P5 does not apply | 43.1 s | 14.7 s |
| `rolling-restart`: every service in turn | 2.5 s | 12.7 s |
| `outage`: ten minutes without a quorum | cleared 111 s after its return | 151 s after |

![Latency over the hostile scenario](results/hostile.svg)

A reorg that undoes a delivery costs more than these show, since they time the first one. The deliveries that survived
the 6-block reorg had a p99 of 72 s.

## More load

![p99 against load](results/load.svg)

The ceiling is the size of an Ashgrove block: 7.3 MB holds twelve seconds of about 2,050 deposits and as many releases.
Close behind are the Minter's one batch a block, at 2,450 a second, and the 4 to 6 s that a node takes to execute such a
block. The services' CPU was not the limit. But once blocks are full, coordinators replace batches that were passed over, and
their overlap wastes scarce space: 990,000 entries were carried to deliver 601,000. That is the likely reason why P5 fails
just under the ceiling, and it is not fixed. Above peak, the caps were scaled with the load, and so were the gas limit, the nodes'
memory and the coordinator's `max_entries_in_flight`. [The journal](separate-machines.md) has the runs and profiles.

![Latency over an hour at peak](results/hour.svg)

## More signers

At a tenth of peak, so that 46 nodes fit one machine. The threshold is a majority.

| Signers | Mint p99 | Release p99 | Gas a mint, in batches of 294 | Gas a release, in batches of 29 |
| --- | --- | --- | --- | --- |
| 3 of 5 | 1.01 s | 12.10 s | 22,970 | 26,600 |
| 5 of 9 | 1.01 s | 12.16 s | 23,014 | 27,056 |
| 10 of 19 | 1.01 s | 12.21 s | 23,131 | 28,334 |

Each further signature costs a batch about 7,000 gas. Latency hardly grows, because all feeds are followed at once.

## What it costs to run

In the five `peak` runs of bad540d, which send single transfers to a mix of new and existing holders:

| For each transfer | The sender pays | The coordinator pays | An hour at peak, at 1 gwei |
| --- | --- | --- | --- |
| On Ashgrove | 60,900 gas a deposit | 21,900 a release | 66 native tokens, and 24 |
| On Brindle | 53,000 a burn | 22,800 a mint | 57 native tokens, and 25 |

That is 296,000,000 gas in each Ashgrove block, several times what Ethereum's hold. Peak in single transfers needs a ledger
built for it. [Sent in batches and paid to a few partners](batches.md), it takes 28,200,000, or half of an Ethereum block.

The machines are for the nodes, not the bridge. Each of five operators and the monitor needs one for its two nodes: 4 cores
(2 for the monitor) were ample, the nodes took 2.7 GB of memory, and their disks grew by 7 GB an hour, since the stand-ins
never prune. Two coordinators need a core each, and two API servers a core and a gigabyte of disk an hour each.

## At a hundred times the load

30,000 + 30,000 a second is about eight times the ceiling for batches, and no tuning gets there. None of this is built.

- **The ledgers** would carry 2,400,000,000 gas a second on Ashgrove. So transfers have to leave it: the app nets its
  customers' payments, and bridges the difference. That alone would do.
- **Without netting,** apps must send through `depositMany`, and deliveries must stop crediting each recipient. The inbox would
  take a signed root, and recipients would claim by proof when they need to.
- **The Minter's slot** must take entries stored beforehand, or there must be several bridges, each with its own outbox.
- **A signer** would hold twelve million unsettled entries, or over a gigabyte, and take minutes to read them again as JSON.
  It would need to keep checkpoints instead of entries, on disk.
- **The caps** would have to be a hundred times larger, and so would what three stolen keys can take. That is the real limit.
