# The scenarios at the target

**Question.** Which of the target's scenarios pass unchanged? The earlier runs were on an overloaded machine, and none had.

**Method.** Each was played once, at 2fc12972 with the change of 1e66c5c6, on 14 cores of an Intel Xeon virtual machine that nothing else used. Its other 18 cores were busy with builds and tests, and shared its disk.
One run's drain, which takes about two cores, overlapped the next one's traffic. The last two ran side by side, and beside the runs under Amsterdam below.

| Scenario | Verdict | Worst minute: mint | Release | Acknowledged | To a block | From sending: deposit | Burn |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `routes-half-hour`, without the change to short batches | **failed**, and was ended | | | up to 2 s | | | |
| `many-updates` | passed | 19.32 s | 24.11 s | | | 205.46 s | 23.75 s |
| `lost-primary` | passed | 10.08 s | 13.13 s | 28.21 s at most | 12.39 s | 192.05 s | 35.75 s |
| `fork-day` | passed | 16.07 s | 12.03 s | 53 ms | 17.47 s | 191.78 s | 16.06 s |
| `gateway-failover` | **failed** on mints | **66.87 s** | 14.06 s | 14.23 s at most | 31.97 s | 202.56 s | 28.42 s |
| `busy-senders` | passed | 3.11 s | 12.07 s | 39 ms | 12.35 s | 191.36 s | 16.12 s |
| `gateway` | **failed** on mints and acknowledgements | **38.01 s** | 13.46 s | **142 ms** | 12.50 s | 192.22 s | 18.71 s |
| `five-peaks` | passed | 10.86 s | 12.34 s | | | 190.91 s | 15.95 s |
| `real-peak` | passed | 2.23 s | 12.14 s | | | 190.85 s | 15.74 s |

[Accounts](accounts.md#where-the-last-two-seconds-went) has `account-flood`. `routes-burst` has twice the load that saturated these cores, so it was not started. There was no time for `one-ledger-half-hour`.

## Half an hour over three routes

The 14 cores were saturated from the first minute, and the run was ended after 200 s of traffic. It shows nothing about levelling off, and its checker was stopped before a verdict.
By then 111,000 of Brindle's 160,000 burns were in a block, the stand-in Brindle had missed one block in twelve, and the slowest acknowledgement of each 5 s took 1 to 2 s.

| Minute | 1 | 2 | 3 |
| --- | --: | --: | --: |
| Idle cores | 1.2 | 0.5 | 0.4 |
| The 36 nodes: cores | 6.3 | 6.6 | 7.8 |
| Their memory, in GiB | 13.7 | 21.6 | 28.7 |
| The replica that led all three routes: cores | 2.0 | 2.2 | 1.8 |
| Its memory, in MiB | 865 | 979 | 1,144 |
| The other two replicas: cores | 1.0 | 1.0 | 1.0 |
| The load generator: cores | 1.0 | 1.0 | 0.8 |
| The first database server's disk, in MiB | 683 | 1,161 | 1,633 |
| Ashgrove's base fee, in gwei | 0.30 | 0.22 | 0.16 |

No ledger's blocks were over 28% full on average, so every base fee fell. [By gas](gateway-under-load.md#when-a-ledger-is-full), the load fits. The floor in CPU is the stand-ins': nine nodes execute each block of four ledgers, which took half of the cores.

| In the profiles | Share | What was done |
| --- | --- | --- |
| The leading replica lists payments for the lab, which read each account's first page every 5 s until it was old enough | 15% and 7%, in two profiles | The lab now waits until the page can be old enough |
| It sends 100 accounts' webhooks | 7 to 10% | Nothing |
| Its collector | 10%, and 7% in assists | Nothing |
| A validator of Brindle decodes old blocks' logs, probably since it caches 16 blocks and a release follows its burn by up to 30 | 32% | Nothing. A larger cache is the next thing to try, but the nodes' memory is already the larger problem |

Sealing a plan of signed burns took 1.4 s on average, and a queue seals one plan of at most 2,000 at a time. That is why the burns fell behind first. One replica also took all three leases at the start, and nothing spreads them.

### A short copy on 32 cores

2fc12972 and 0137a2be played a **copy** in turn on a quiet machine with 32 AMD EPYC cores. It had 80 s of traffic, a quarter of the users, confirmations of 2, 3 and 4, one PostgreSQL server without Patroni, and a new seed for each pair.
The later commit has the lab's fix above, among other changes. All six runs carried the load and ended every payment, and **all six failed** on acknowledgements. A cell has the worst route.

| Seeds 94301 to 94303 | Before | After | Limit |
| --- | --- | --- | --- |
| Seconds for which the cores waited for their host | 312, 110, 21 | 435, 38, 9 | |
| Acknowledged, p99 in ms | **375, 135, 123** | **300, 162, 115** | 100 |
| From an end to its webhook, p99 in s | **10.84, 6.58, 6.27** | **11.25, 5.90**, 4.78 | 5 |
| Fast deposits, p99 in s | **15.80**, 14.94, 14.92 | **15.46**, 14.98, 14.67 | 15 |
| To a block, p99 in s | 12.47, 12.46, 12.44 | 12.53, 12.43, 12.44 | 14 |
| Mints' worst minute, in s | 7.29, 6.03, 6.27 | 11.92, 6.01, 6.05 | 30 |
| Releases' worst minute, in s | 12.33, 12.23, 12.14 | 12.28, 12.15, 12.21 | 30 |
| The three replicas' cores, from 40 to 80 s | 6.2, 6.6, 7.0 | 5.7, 6.3, 5.6 | |
| The nodes' cores | 12.4, 11.2, 11.1 | 11.9, 11.9, 11.2 | |

The replicas took 5 to 20% less CPU in each pair, though the ranges overlap, and the times show no gain. So more cores alone do not pass the scenario.
With three routes and 100 accounts a payment costs the replicas about 2 ms, against 0.8 ms on one route. That cost is the thing to profile next.

## Five times peak through the gateway

`gateway-failover` ended all 1,259,263 payments once, but its mint p99 was 64.88 s against 30 s. From the third minute, under one of the 14 cores was idle in most minutes, and the nodes took 8.9 of them.
Brindle's Minter can take about 1,900 mints a block, so the floor is that of `five-peaks`, 10 s. In the last minute of traffic the coordinator delivered about 1,050 a second, and its log has sends that too few validators answered in time.
Of a validator's CPU, 22% went on calls, 15% on estimates, 10% on importing blocks and 8% on logs. Nothing was changed.
`gateway` saturated the cores from its third minute too, beside two other runs' drains. Its mint p99 was 36.43 s, and all 899,565 payments ended once.

To tell slow cores from slow code, 47ddc915 and 0137a2be played a **copy** of `gateway-failover` in turn on a quiet machine with 32 AMD EPYC cores. It had 200 s of traffic, confirmations of 3, 4 and 5, and a new seed for each pair.
The faults came at half their times, and all but the database's lasted half as long. All six runs passed.

| Seeds 94201 to 94203, p99 in s | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Mints | 24.11, 24.16, 27.97 | 20.98, 23.08, 25.98 |
| Their worst minute | 25.06, 26.13, 28.98 | 21.05, 23.96, 26.99 |
| Releases' worst minute | 12.07, 11.97, 12.04 | 12.76, 11.98, 12.07 |
| From sending: deposits; burns | 70.35, 63.22, 69.09; 17.60, 17.44, 17.10 | 62.25, 63.72, 69.56; 18.62, 17.94, 17.90 |
| Acknowledged | 6.42, 6.30, 6.60 | **7.33, 7.23, 7.20** |
| To a block | 30.46, 20.59, 26.14 | 20.14, 20.62, 26.47 |
| Seconds for which the cores waited for their host | 111, 18, 38 | 8, 9, 6 |

Mints are no slower, and the ranges overlap, so this shows no gain. Acknowledgements through these faults are 0.6 to 0.9 s slower, which was not traced.
The slack is small even here: a backlog of mints clears at only about 400 a second, the difference between the Minter's rate and the load.

## The gateway against 0.3.0

47ddc915 and d8ad2a7b played a **copy** of `gateway` in turn on a quiet machine with 32 AMD EPYC cores. It had 60 s of traffic, 500,000 users, confirmations of 2, 3 and 4, and a new seed for each pair. All six runs passed.

| Seeds 94101 to 94103 | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| Acknowledged, p99 in ms | 62, 46, 55 | 31, 31, 32 |
| To a block, p99 in s | 12.34, 12.37, 12.36 | 12.36, 12.33, 12.30 |
| Mint p50, and p99, in s | 5.0; 10.19, 10.12, 10.10 | 4.1; 10.05, 10.10, 10.10 |
| Release p50, and p99, in s | 5.97, 5.97, 6.87; 11.95, 11.95, 11.92 | 6.9; 11.95, 11.99, 11.91 |
| From sending, p99 in s: deposits; burns | 35.41, 35.30, 35.46; 16.17, 16.06, 16.06 | 35.41, 35.30, 35.45; 16.19, 16.16, 16.20 |
| Both replicas' CPU for a payment, from 40 to 60 s, in ms | 0.71, 0.72, 0.71 | **0.74, 0.81, 0.86** |
| The same over the whole run, with the final listing | 0.81, 0.80, 0.81 | **0.87, 0.87, 0.92** |
| PostgreSQL's CPU, in s | 31, 29, 31 | **45, 45, 49** |
| Peak memory of the busier replica, and of the other, in MiB | 402 to 423; 121 to 152 | 414 to 441; **272 to 284** |

Acknowledgements are about 40% quicker, and the other p99s are within 0.15 s. **The CPU for a payment has grown,** by 13% at the median, where the target was 0.4 ms. PostgreSQL's has grown by half.

## The highest rates under Amsterdam

Each file of `lab/scenarios/mixes` was played once with `--light`, 200,000 users, no fault and no limits on time, at a rate that its ledger cannot carry. Ashgrove had Amsterdam and blocks of 200,000,000. Every transfer ended once.

| Mix | Offered | Delivered a second | Gas allows | What limits it |
| --- | --: | --: | --: | --- |
| `all-new`, with Amsterdam on Brindle too | 700 | 408 mints | 610, at 97,920 of state gas each | The coordinator's one delivery a block took at most 45,000,000 of 60,000,000. It made 457 a second under the traffic, and 408 over the whole run. The base fee reached 74 gwei |
| `individuals` | 900 | 733 releases | 780 | Ashgrove's blocks averaged 180,000,000 |
| `singles` | 200 | 175 mints | 180 | Ashgrove's blocks averaged 195,500,000 |
