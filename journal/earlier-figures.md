# Earlier figures

These are the runs behind the manual's figures up to 0.3.0 and in the making of 0.4.0, with the comparisons between versions. "Now" and "the present" mean the commit that each section names.
[docs/performance.md](../docs/performance.md) has today's figures.

## Peak and five times peak

Under Ethereum's limits on both ledgers, Trestle carries 1,500 transfers a second each way. The p99 is **10.1 s for mints and 12.1 s for releases**.

```sh
make bench ONLY="five-peaks real-peak"   # about 13 minutes each, with 15 GB of memory and 10 GB of disk
```

| | `five-peaks` | Target | `real-peak` | Target |
| --- | --- | --- | --- | --- |
| Transfers a second, each way | 1,500 | | 300 | |
| Mint p99 | 10.10 s | 12 s | 2.13 s | 3 s |
| Release p99 | 12.13 s | 15 s | 12.07 s | 14 s |
| Mean gas in an Ashgrove block | 27,740,000 | 30,000,000 | 9,530,000 | 10,000,000 |
| Gas in the fullest block | 29,200,000 | | 10,300,000 | |
| From sending a deposit to its block, p99 | 11.99 s | 13 s | 11.94 s | |

Both scenarios run for five minutes with default settings, two of five signers out, 60,000,000 gas a block and 16,777,216 a transaction. Three apps send batches for 2,000,000
customers, and burns are paid to 20 partners. An app first holds a transfer for up to 0.95 s. In `five-peaks`, 2% of deposits go to new holders, and the caps are scaled with the load.
Each column is one run of f23740a, on 12 and on 6 cores.

Neither p99 can be much lower. A release must wait for Ashgrove's next block, which takes up to 12 s. One Ashgrove block's deposits fill 2 of the Minter's deliveries at peak
and 10 at five times peak, and the Minter takes one a second.

## Method

A latency runs from the block that makes a transfer final to the block that credits it. The [checker](../docs/scenarios.md#the-checker) accounts for every transfer.
The whole network, with its 18 nodes, ran on one virtual machine with 32 AMD EPYC cores and 128 GiB. Up to four runs shared it, each pinned to its own cores with `taskset`.

A *short* run has 150 s of traffic, and Ashgrove's confirmations are 2, 3 and 4 in place of 8, 16 and 32.
[results/runs.csv](../docs/results/runs.csv) has the commit, seed, cores and figures of each run for latency and rate, the worse ones included. [Limits](../docs/limits.md) says when the bridge can be later.

## Against version 1

Version 1 (9d57691) and 119845b played a short `real-peak` in turn, on the same 8 cores. The checker passed all six runs.

```sh
trestle-lab run lab/scenarios/real-peak-short.toml --out result   # with each version's build, and each seed in the file
```

| Seed | Mint p99: version 1 | Now | Release p99: version 1 | Now | Mean and most gas in an Ashgrove block, in millions: version 1 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 81401 | 8.02 s | 2.04 s | 12.12 s | 12.05 s | 26.31, 28.6 | 9.41, 10.0 |
| 81402 | 8.02 s | 2.04 s | 12.11 s | 12.05 s | 26.20, 28.8 | 9.41, 10.4 |
| 81403 | 8.01 s | 2.05 s | 12.10 s | 12.06 s | 26.56, 28.2 | 9.47, 10.2 |

Unlike those commits, the present coordinator gathers releases only once traffic is heavy, so a peak that starts abruptly costs more at first.
A whole `real-peak` of 0b187b1, on 4 cores, had p99s of 2.10 s and 12.10 s. Its blocks averaged 9,650,000 gas, and the fullest took 13,300,000.
In three more alternating runs on 32 cores, the mint p99 was 8.01 to 8.96 s with version 1, and 2.07 to 2.09 s with 108e0de. [The journal](last-timings.md) has those, and `peak` against the baseline.

## The highest rates

Each row changes one thing in `five-peaks`, and offers the same rate each way. Rates are transfers a second, from short runs of 119845b on 5 to 13 cores.
The rate that *holds* is the highest at which a whole run kept P5 with no growing backlog.

```sh
make tools bench ONLY="all-new all-new-overload"   # and likewise for each name
```

| Name | Mix | Holds | Mint p99 | Release p99 | Overload offered | Then delivered | Gas allows |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `few-new` | 2% new holders | **1,770** | 12.0 s | 12.1 s | 2,200 | 1,813 mints | 1,907 |
| `quarter-new` | 25% new holders | **1,220** | 14.0 s | 12.1 s | 1,550 | 1,245 mints | 1,318 |
| `all-new` | 100% new holders | **590** | 12.0 s | 12.1 s | 760 | 607 mints | 656 |
| `individuals` | Releases to individuals who hold the dollar | **250** | 4.8 s | 12.3 s | 450 | 280 releases | 385 |
| `blocked-partner` | One of the 20 partners is blocked | **1,770** | 11.9 s | 12.2 s | 2,200 | 1,814 mints | 1,907 |
| `singles` | A transaction for each transfer | **67** | 2.7 s | 22.3 s | 90 | 69 mints | 75 |
| `usdc` | The dollar is Circle's USDC | **1,770** | 13.1 s | 12.2 s | 2,200 | 1,813 mints | 1,907 |

Past its highest rate the bridge keeps delivering at that rate, and the excess waits. The other direction kept up in every overload.
The `quarter-new` overload was stopped by a time limit with 7 of 232,408 deposits left. A second one delivered 1,228 a second, and was also stopped early.

The last column is calculated from the floor, which is the [gas of a transfer in a full batch](../docs/gas.md). Gas runs out before a transaction's 128 KB does.

- **Mints** get one transaction of 16,777,216 gas a second. A returning holder takes 8,479, and a new one 17,100 more. This also limits `usdc` and `blocked-partner`,
  although at 1,770 a second the blocked partner's debts raise an Ashgrove block from 32,000,000 gas to 48,000,000.
- **Releases to individuals** take 11,968 gas each, and share Ashgrove's 5,000,000 a second with deposits at 1,023. A batch must ask for more gas than it uses, so a block stops at 54,000,000.
  The row above is from a coordinator that stopped at 49,000,000, and has not been measured again. Offered 320 a second, the present one delivered 302, with a p99 of 20.2 s and growing.
- **Single deposits** take 66,417 gas each, so Ashgrove fills and the excess waits in its mempool. In nearly full blocks some releases miss a block. At 61 a second their p99 was 12.4 s.

Peak in single transfers needs a ledger with 295,000,000 gas a block. A short run of `peak.toml` at f23740a, alone on 32 cores, had a p99 of 3.38 s for mints and 12.79 s for releases.

## Twenty times peak

`twenty-peaks` offers 6,000 transfers a second each way, on ledgers with large blocks, and transactions of up to 512 KiB on Brindle. It needs a quiet machine with 32 cores and 30 GB of memory.

```sh
make bench ONLY=twenty-peaks
```

| One run of 28e8834, on 32 cores | Mints a second | Mint p99 | Releases a second | Release p99 |
| --- | --: | --: | --: | --: |
| `twenty-peaks` | 5,769 | 17.6 s | 5,929 | 13.7 s |
| 10,000 + 10,000 for 84 s, with confirmations of 2, 3 and 4, which **fails** | 7,078 | 41.8 s | 9,629 | 14.3 s |

The next limit is the stand-in Brindle's leader, which takes about 1.2 s to build and apply a block of 17,000 mints. The bridge's own ten processes then use under a tenth of the network's CPU.
An earlier commit failed `twenty-peaks` on 20 cores of a busy machine, at 4,358 mints a second. [The journal](twenty-peaks.md) has the profiles.

## With failures

```sh
trestle-lab run lab/scenarios/five-peaks-failover.toml --out result   # and likewise for each name
```

| Scenario | What fails | Figure | Mints | Releases | Target |
| --- | --- | --- | --: | --: | --: |
| `five-peaks-failover` | Each coordinator, each ledger's leader and two signers, with a reorg of 2 blocks | p99 | 22.0 s | 22.2 s | 30 s |
| | | p99 of the worst minute | 24.0 s | 24.2 s | 30 s |
| `full-reorg`, cut to 140 s | 6 blocks are replaced at peak in single transfers | p99 of the worst minute, in two runs | 12.2 s, 14.6 s | 22.9 s, 20.5 s | 25 s |
| `real-outage` | There is no quorum for ten minutes at peak, under Ethereum's limits | Time to clear the backlog | 118 s | 167 s | 200 s |

Each run had 10 cores, and the coordinator of 159bbbb or, for `real-outage`, a draft of it. Less than 0.1% of the gas went on reverted transactions.

In `five-peaks-kms`, every signature takes 100 ms and three signers restart. One run on 10 cores had a p99 of 11.0 s for mints and 12.3 s for releases.
`outage`, which is `real-outage` in single transfers on larger blocks, **failed** its last run on the full network: on 10 cores of a busy machine, releases cleared in 220 s against its limit of 180 s.

In those runs, losing the active coordinator cost releases a block. A standby now usually steps in before it, and a short `real-peak` that lost its leader had 14.1 s in the worst minute. The worst mints follow the reorg, which puts over two blocks' deposits into one. In `full-reorg`, releases wait for the ledger to execute the new branch,
so a slower machine can miss that target. After the outage, the Minter's gas sets the pace of mints, and the Vault's [burst cap](../docs/runbooks/sizing.md#the-burst-cap) that of releases.

### Where a block takes several deliveries, on an overloaded machine

`many-updates` is five times peak on a Brindle with no Slot, through a reorg of six blocks. Its one run **missed** the target, on 16 cores of an overloaded machine, where a full block took the nodes up to 4 s.

| p99 of the worst minute | Measured | Floor | Target |
| --- | --: | --: | --: |
| Mints, of which the reorg made 106,000 final at once | 31.2 s | 17 s | 30 s |
| Releases | 21.4 s | 12 s | 30 s |

Away from the reorg, the last mint of each Ashgrove block took 2.3 to 5.2 s, and once 7.4 s, against a floor of 3 s. From sending to spendable, the p99 was 198 s for deposits, whose larger ones wait for 16 blocks, and 24 s for burns.

## Through the gateway

```sh
make bench ONLY="gateway gateway-failover gateway-sqlite instant"   # the first two need about 14 cores, 25 GB of memory and 10 GB of disk
```

Each transfer is one HTTP request to [the gateway](../docs/gateway.md), and both ledgers have Ethereum's limits. Times are p99s. In every run in this table, each acknowledged
payment ended exactly once, and the gateway's last report of it agreed with the ledgers. [results/gateway.csv](../docs/results/gateway.csv) has all runs, the failed ones included.

| Scenario | Requests a second | Acknowledged | Then in a source block | Mint | Release | The busier replica | Cores |
| --- | --: | --: | --: | --: | --: | --- | --: |
| Target | | 100 ms | 14 s | 30 s | 30 s | 2 cores, 512 MB | |
| `gateway` | 3,000 | 49 ms | 12.4 s | 12.2 s | 11.9 s | 1.4 cores, 434 MB | 20 |
| `gateway-failover` | 3,000 | 3.9 s | 14.2 s | 25.2 s | 12.1 s | 1.7 cores, 435 MB | 16, then 23 |
| `instant` | 600 | 68 ms | 7.8 s | 6.9 s | 11.9 s | 0.6 core, 208 MB | 7 |
| `gateway-sqlite` | 600 | **157 ms** | 12.4 s | 2.4 s | 12.0 s | 0.7 core, 321 MB | 7 |

Each row is the newest run of its scenario, and a replica's CPU is that of its busiest minute. `gateway-failover` has time limits only for mints and releases.
`gateway-sqlite` carries its load but misses the limit on acknowledgements. It has been measured only on a disk that other networks were using too.

In `instant`, a payment from the float was spendable **1.58 s** after its request was due, at p99, against a target of 2 s. That is the company's latency, and not the bridge's.

### The most acknowledgements

```sh
make build && go test -C lab ./gatewayload -bench Peak -benchtime 1x -bin ../../bin
```

| Median p99, and its range | 10,000 a second | 15,000 | 20,000 |
| --- | --- | --- | --- |
| One replica | 46 ms (44 to 66) | 76 ms (71 to 88) | 123 ms (100.5 to 349) |
| Three replicas | 39 ms (36 to 39) | 66 ms (50 to 99.7) | 87 ms (79 to 120) |

Three replicas met the target of 20,000 a second at 100 ms in two of three runs. That **misses** the target of twice one replica's rate, but no higher rate was offered.
The runs are of d4e53584 on 32 idle cores, with four for each replica and a local PostgreSQL with no standby. The benchmark was cut to steps of 5,000. Each lasts 12 s, and the ledgers may fall behind.
Later runs with two cores for each replica missed that too, and PostgreSQL used 86% more CPU than under 47ddc915. [The journal](gateway-index.md#measured) has them.

| At 600 a second, with 20,000 API keys | p99, against a target of 50 ms |
| --- | --- |
| With 100 webhooks that each get every event, in three runs | **52 ms** (42 to 61) |
| With 40,000,000 payments stored, in one run | 22 ms, and 33 ms during `pg_dump` |

A search among those payments took 8 to 24 ms at the median. The slowest took 74 ms, or **124 ms** for a value that a tenth of all payments have. The machine's memory held the whole database.

### For longer than ten minutes

A ledger's base fee rises for as long as its blocks are over half full. A mint and a signed burn take about 22,200 gas, so blocks of 60,000,000 sustain **about 1,350 a second each way**. That figure is calculated, and has not been played for half an hour.
Above it, the gateway [holds back its new payments](../docs/running-a-gateway.md), and the fee levels off near a ninth of `max_fee_gwei`.

| Case | Measured | Target | Floor |
| --- | --- | --- | --- |
| Blocks of 6,000,000 are offered a third more than they sustain | The base fee stays near 55 gwei, and the mint p99 is 2.3 s | A level fee | |
| `busy-senders`: three senders sign 100 burns a second each | A p99 of 3.0 s to a block, and 16.1 s to the release. Acknowledgements took 24 ms in a short run on quiet cores, and **211 to 606 ms** on contended ones | No added wait | 1.4 s |
| A short `gateway-failover` at 1,500 + 1,500 | Webhooks have a p99 of 5.1 s on quiet cores, and 9.5 and **12.6 s** on contended ones | 10 s | 3 s |
| The treasury offers 4,000 deposits a second to large blocks | 3,895 are sent | Only gas limits them | |
| Both replicas' CPU for a payment in a short `gateway` | **0.72 ms** (0.68 to 0.73) | 0.4 ms | 0.08 ms |
| A short `routes-burst`, on 26 cores | A p99 of 12.4 to 12.6 s to a block, and of 60, 87 and **270 ms** for acknowledgements. It falls behind on six cores | 14 s, and 100 ms | 12 s |

Short runs have a light network and under a minute of traffic, and were made three times on a virtual machine of 32 cores. The others are single runs on a crowded machine. [The journal](gateway-under-load.md) has the details.

`gateway-sustained` plays 1,200 + 1,200 for half an hour, with retentions of six minutes. One run of 5c1b8ba, on 16 cores beside 16 saturated ones,
ended all 4,319,047 payments once, but **missed two time limits**: the p99 was 32.8 s for mints and 457 ms for acknowledgements. Releases had 13.1 s.
Brindle's blocks were just under half full.

| At minute | 6 | 12 | 18 | 24 | 30 |
| --- | --: | --: | --: | --: | --: |
| Acknowledgements' p99 in the minute before, in ms | 126 | 271 | 180 | 213 | 221 |
| The slowest mint in that minute, in s | 12 | 11 | 10 | 22 | 43 |
| The leading replica's memory, in MiB | 390 | 392 | 396 | 387 | 365 |
| PostgreSQL's disk with its write-ahead log, in MiB | 944 | 1,500 | 1,880 | 2,045 | 2,065 |
| An API replica's disk, in MiB | 153 | 210 | 220 | 224 | 224 |

The leading replica stayed at 1.1 to 1.2 cores, while each of the stand-in Brindle's validators rose from 0.9 to over 1.6. The run does not separate their growth from the crowded machine as the cause of the late mints.
At this rate a day costs the leading replica about 79,000,000 requests to nodes, and a standby or an API replica about 5,000,000. [The runbook](../docs/runbooks/gateway-database.md#sizing) has a day's disk.

## Power cuts on separate machines

[`hosts/gateway-power-cuts.toml`](../lab/scenarios/hosts/gateway-power-cuts.toml) sends 1,500 + 1,500 payments a second through the gateway for ten minutes, under Ethereum's limits.
It was [run on 15 virtual machines](../docs/lab.md#several-machines) with 53 AMD EPYC cores in all. The operators, validators, coordinators and the company were 80 ms of round trip apart.

Each run had 17 power cuts, which dropped unsynced writes, and four partitions. They hit the gateway's database, both gateways, both coordinators, two operators at a time and each ledger's leader.

| Commit | Acknowledged | Lost, paid twice or misreported | Mint p99 | In the worst minute | Release p99 | In the worst minute |
| --- | --: | --: | --: | --: | --: | --: |
| Target | | 0 | 30 s | 30 s | 30 s | 30 s |
| 0b187b1 | 1,798,503 | 0 | 19.2 s | 22.2 s | 24.0 s | 26.0 s |
| 81458b9 | 1,798,503 | 0 | 25.2 s | 28.1 s | 22.1 s | 24.6 s |

Losing one gateway delayed an acknowledgement by 4.2 s at most. The database had no standby, so requests waited up to 31 s for it to come back.
The machines' speeds vary by up to a factor of two. [The journal](gateway-power-cuts.md) has the timetable and an earlier run that failed.

## Answers

`make bench ONLY=answers` starts a network with 12 s blocks, three nodes of each ledger and five signers, and asks each question 15 times at random moments.
A cell has the median time in ms with near nodes, and then with nodes 100 ms away. The figures are from one run of f23740a on 8 cores.

| | CLI | Go | SDK | API |
| --- | --- | --- | --- | --- |
| balance | 51, 407 | 5, 207 | 5, 206 | |
| quote | 49, 404 | 5, 207 | 4, 3 | 1, 1 |
| status, pending | 53, 504 | 6, 309 | 6, 108 | 3, 105 |
| status, final | 54, 708 | 8, 515 | 4, 4 | 1, 1 |
| status, unknown | 52, 506 | 6, 309 | 6, 108 | 3, 104 |
| empty list | | | 4, 3 | 1, 1 |
| `audit` | 55, 709 | | | |
| `admin status` | 70, 2,046 | | | |

The CLI's times include its start and its connections. Go and the SDK are already connected. The SDK stays near the API, and asks it for all but a balance.
The target with near nodes is 100 ms, and 500 ms for `audit` and `admin status`. The worst answer took 78 ms, and 106 ms with a signer frozen or a node hanging.

## One account, with no gateway

`make bench ONLY=sending` has one account send 300 deposits and 300 burns a second, in batches, for two minutes. The account also makes 1,800 + 1,800 single calls at once.
Ashgrove has 12 s blocks, and both ledgers have Ethereum's gas limits. A cell has the median and the worst time until a call's payments were in a block.
The figures are from one run of c3945ae, on 12 cores that other work had overloaded. No call failed, and every recipient got exactly what was sent. The first row is from a later run, after [a fix](one-account-at-peak.md#the-go-clients-tail).

| Client | Traffic | Deposits | Burns | Node requests |
| --- | --- | --- | --- | --- |
| Go | Batches, with no allowance at the start | 20.3 s, 34.3 s | 0.7 s, 0.8 s | 4,448 |
| Go | Batches, with a large allowance | 7.1 s, 12.4 s | 0.9 s, 1.0 s | 4,244 |
| Go | Single calls at once | 28.0 s, 52.1 s | 3.3 s, 5.1 s | 33,380 |
| SDK | Batches, with no allowance at the start | 36.1 s, 48.9 s | 0.9 s, 3.4 s | 4,168 |
| SDK | Batches, with a large allowance | 7.7 s, 15.6 s | 1.4 s, 4.5 s | 5,000 |
| SDK | Single calls at once | 48.8 s, 95.9 s | 25.5 s, 35.0 s | 18,410 |

## At any age and distance

`make bench ONLY=scale` runs the real services against simulated nodes and a simulated clock. These figures are of f23740a.

| Work | Target | Measured |
| --- | --- | --- |
| The source makes a block every 250 ms, and the node's round trip is 400 ms | signers at most 2 s behind | 1.75 s |
| A pruned bridge is a year old, at 50 ms a request | each starts in 60 s | signer 0.55 s, coordinator 0.9 s, monitor 0.2 s, audit at most 1.4 s |

## With three keys stolen

In one run of `theft.toml`, at 99e2355 on a busy machine, the thief minted 8,999,640 and paid out 24,000,000. Both ledgers were paused after 14.4 s. The target is 25,000,000 from each ledger.

The Vault loses 12,000,000 for each Ashgrove block in which the thief lands before the pause. A pause that missed its block
would therefore cost 36,000,000, which is over the target. [Sizing](../docs/runbooks/sizing.md#the-burst-cap) gives the bound.

## The API

These are single runs of [the API's benchmark](../docs/running-the-api.md#the-benchmark), with 20,000,000 transfers indexed and five times peak flowing from one node of each ledger.
The replica had four cores of a virtual AMD EPYC whose other cores were busy. Storing in PostgreSQL, and storing single transfers, shared their cores with other work.

| For one transfer, sent and delivered | SQLite | PostgreSQL 15 |
| --- | --- | --- |
| Disk, in batches | 146 bytes | 200 bytes, and up to 460 while autovacuum lags |
| Disk, in single transfers (of 300,000) | 394 bytes | |
| CPU to store and tally it | 17 µs, or 38 µs for a single transfer | 29 µs (of 6,600,000), and about 11 in the server to store it |
| CPU to follow the ledgers and store it, without the sums | 27 µs | |
| Transfers stored a second, at most, without the sums | 88,000 | 33,000 |

Each of these loads ran for 24 s beside 5,000 users' streams and 10 unfiltered ones. The database's files were in memory (tmpfs), and PostgreSQL shared six
other cores with the ledgers and the load. No look-up failed.

| Database | Look-ups a second | Catching up | p50 | p99 | Worst lag of a stream | Memory |
| --- | --- | --- | --: | --: | --: | --: |
| SQLite | 3,000 | 4 streams, 2 webhooks | 2 ms | 156 ms | 2.4 s | 1,100 MiB |
| SQLite | 5,000, of which it answered 4,900 | none | 180 ms | 1.1 s | 2.8 s | 1,500 MiB |
| SQLite | 5,000, of which it answered 3,500 | 4 streams, 2 webhooks | 5.4 s | 9.7 s | 3.2 s | 1,700 MiB |
| PostgreSQL | 2,000, of which it answered 1,850 | 4 streams, 2 webhooks | 212 ms | 1.9 s | 2.8 s | 1,300 MiB |

So one replica misses the target of 8,000 look-ups a second at a p99 of 50 ms, and catching up lowers the rate that it can answer.
Reading from SQLite has since become about 40% cheaper, and this table has not been measured again. [The journal](look-ups.md) says where the time goes.
A replica maps its SQLite index, so its resident size includes the pages that look-ups have touched, which the system can take back.

## What it costs to run

These figures are from the runs above. CPU is all that the busiest process of a service used, divided by the time of the traffic.

| | `real-peak` | `five-peaks` | `peak`, in single transfers |
| --- | --- | --- | --- |
| The coordinator's gas for a mint, and for a release | 8,426 and 722 | 8,699 and 517 | 21,629 and 20,410 |
| Native tokens an hour at 1 gwei, on Brindle and on Ashgrove | 9.1 and 0.8 | 47 and 2.8 | 23 and 22 |
| A signer | 0.03 core, 64 MiB | 0.05 core, 67 MiB | 0.07 core, 81 MiB |
| A coordinator | 0.11 core, 81 MiB | 0.19 core, 99 MiB | 0.16 core, 95 MiB |
| The monitor | 0.03 core, 65 MiB | 0.04 core, 67 MiB | 0.04 core, 67 MiB |
| An API server | 0.11 core, 182 MiB | 0.25 core, 193 MiB | 0.17 core, 186 MiB |

`sixteen-routes` has three routes that carry 600 transfers a second each way between them, and 13 idle ones with 1 s blocks. In one run with `--light` on four busy cores, a signer took 0.08 core and 100 MiB,
and the coordinator 0.13 core and 146 MiB.

| One idle route costs | A signer | A coordinator | The monitor | An API replica | A gateway |
| --- | --: | --: | --: | --: | --: |
| Cores | 0.004 | 0.006 | 0.007 | 0.006 | 0.05 |
| MiB | 1.4 | 2.6 | 1.6 | 11 | 13 |

That is an eighth of the difference between one route and nine, in one run of `go test -C lab ./e2e -run xxx -bench IdleRoutes -v` on a busy machine, with one node of each ledger.
A route also takes one connection to each node in a signer, and two in a coordinator.

Size the machines for the ledgers' nodes, which use far more than the services. Each of five operators and the monitor has two.

An hour's run was measured [only on version 1's contracts](measured-version-1.md).
To draw the latency of a run of your own: `go run -C lab ./bench/plot latency $PWD/OUT/report.json $PWD/plot.svg`.
