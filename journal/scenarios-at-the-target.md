# The scenarios at the target

**Question.** Which of the target's scenarios pass unchanged? The earlier runs were on an overloaded machine, and none had.

**Method.** Each was played once, at 2fc12972 with the change of 1e66c5c6, on 14 cores of an Intel Xeon virtual machine that nothing else used. Its other 18 cores were busy with builds and tests, and shared its disk.
One run's drain, which takes about two cores, overlapped the next one's traffic.

| Scenario | Verdict | Worst minute: mint | Release | Acknowledged | To a block | From sending: deposit | Burn |
| --- | --- | --: | --: | --: | --: | --: | --: |
| `routes-half-hour`, without the change to short batches | **failed**, and was ended | | | up to 2 s | | | |
| `many-updates` | passed | 19.32 s | 24.11 s | | | 205.46 s | 23.75 s |
| `lost-primary` | passed | 10.08 s | 13.13 s | 28.21 s at most | 12.39 s | 192.05 s | 35.75 s |

[Accounts](accounts.md#where-the-last-two-seconds-went) has `account-flood`.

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
| A validator of Brindle decodes old blocks' logs, since it caches 16 blocks and a release follows its burn by up to 30 | 32% | Nothing. A larger cache is the next thing to try, but the nodes' memory is already the larger problem |

Sealing a plan of signed burns took 1.4 s on average, and a queue seals one plan of at most 2,000 at a time. That is why the burns fell behind first. One replica also took all three leases at the start, and nothing spreads them.
