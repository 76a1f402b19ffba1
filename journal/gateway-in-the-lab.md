# Playing scenarios through the gateway

The lab knew a transfer by the transaction that its own load had signed. Through a gateway there is no such transaction: the client has an
HTTP request and an answer, and the gateway chooses the batch, the reference and the block. The checker had to judge "paid once" without
believing the gateway, at 3,000 requests a second.

## Knowing a payment by its request

| Option | Why not, or why |
| --- | --- |
| Believe the transfer ID that the gateway reports | A gateway that pays twice reports one of the two. |
| Read the 4-byte tags in the `Linked` logs | The checker would repeat the product's own derivation. Among 450,000 keys, about 24 pairs of tags collide. |
| Give every request its own amount | Scenario files promise whole amounts, and the hard case for a gateway is two requests that look the same. |
| **Count** | Chosen. A burn is known by its owner and number. The treasury's payments are grouped by speed, recipient and amount. No branch may have more payments than requests, and the surviving one must have one for each that was acknowledged. |

Counting alone cannot see one twin paid twice and the other never. No balance differs in that case, and the second check sees it: each request is
paired with the payment whose reference the gateway reported, and the transaction and block in the report must be that payment's.

The gateway fails a payment to a recipient that is already refused, so `stuck_share` makes no refunds in these runs. The checker accepts either end.

## Reading the reports back

Looking up 900,000 payments one by one would be a second load test, and following the event feed would put several times the requests' data on
the gateway while it is being timed. So the load lists every payment once, 1,000 to a page, after the ledgers are quiet, and looks up only those
still on their way. Under a short retention the list trails the traffic by three quarters of the retention.

## PostgreSQL under the supervisor

- Each of its processes calls `setsid`, so a signal to the process group misses them, and a frozen postmaster goes on serving. The supervisor
  finds descendants through `/proc`, and stops them all before it kills any.
- It will not run as root, and `nobody` cannot enter root's temporary folders. It gets its folder as an open descriptor, `/dev/fd/3`.
- `initdb` writes into a draft that is renamed, so a power cut during the first start leaves nothing half made.

## The runs

All ran on one virtual machine with 32 AMD EPYC cores, whose other cores and disk were busy with other work.

| Run | Commit | Cores | Result |
| --- | --- | --- | --- |
| `gateway`, stopped at 180 s | 3a23d8d | 10 | **Failed.** Acknowledgements had a median of 0.2 s and a p99 of 1.44 s. There were nine terms of the lease, and from 100 s on only 200 burns a second reached blocks. |
| `instant` for 150 s on SQLite, light network, 4 s blocks, retention 70 s | 251b2cd | 12, overloaded | **Failed** on acknowledgements, at 321 ms. All 90,327 payments ended once, the instant p99 was 1.70 s, and the file stopped growing at 52 MiB. |
| `gateway`, stopped at 235 s | a5d424d | 10 | **Failed.** The p99 of acknowledgements was 85 ms in the first minute and 188 ms in the third. Mints fell to 600 a second. |
| `gateway` | 98c682a | 20 | **Passed.** Acknowledged in 49 ms and in a block in 12.4 s at p99. Mints took 12.2 s and releases 11.9 s. |
| `gateway-failover` | 98c682a | 20 | **Failed** on mints, at 44.1 s. All 1,259,263 payments ended once. |
| `gateway-sqlite` | a650f76 | 10, with the next | **Failed** on acknowledgements, at 205 ms. All 181,090 payments ended once. |
| `instant` | a650f76 | 10, with the last | **Failed** on acknowledgements, at 485 ms, and instant payments, at 2.90 s. All 395,603 payments ended once. |
| `gateway-half-hour`, stopped at 21 minutes | 0b187b1 | 16, on a saturated machine | **Failed.** Mints fell behind without bound. The p99 of acknowledgements was 344 ms. |
| `instant` | 0f3d3e4 | 7 | **Passed.** Acknowledged in 68 ms, and instant payments credited in 1.58 s. The worst minute had 92 ms, and another 1.99 s. |
| `gateway-sqlite` | 3623b18 | 7 | **Failed** on acknowledgements, at 157 ms. The first two minutes had 76 ms. The next three, once the run below shared the disk, had 283, 242 and 122 ms. |
| `gateway-failover` | 3623b18 | 16, and 23 from 205 s | **Passed.** Mints took 25.2 s at p99 and 28.3 s at most, and releases 12.1 s. |

**The first run** had three causes. The leader searched each busy customer's window backwards through the logs, so being late made it later: that took 1.2 of its
1.7 cores, and most of the 0.9 core by which each Brindle validator exceeded a follower. Every write held one database lock over about eight round trips, and the lease's renewal waited
behind them. And the lab's own TCP links lay in each of those round trips. The first two are in [gateway-following.md](gateway-following.md) and
[gateway-storage.md](gateway-storage.md). Links now stand before the gateways and their database only in a scenario that cuts or slows one.
Orders are also signed before the clock starts, which takes 120 µs each, or 0.18 core, out of the run. These changes were measured only together:
the first minute's p99 went from 1,150 ms to 85 ms, and the leader from 1.7 cores to 0.8.

**The second run** was limited by the lab. The nine Brindle nodes took 6.8 of the 10 cores, since each recovers 1,500 signatures and writes 3,000 balances a second.
Brindle's leader needed up to 1.2 s for a block, stopped filling it at a deadline, and so left the delivery out of half of the blocks. The deadline now applies only beyond 60,000,000 gas.
The gateway also read each order's state four times and more, and now reads it once. The guess that `gateway` would fit the cores that `five-peaks` needs was wrong: it uses about 14.

**The first failover run** rode out every fault of the gateway: a takeover took about 5 s, and the slowest request around the database's 5 s outage took 11 s.
The reorg of Ashgrove then put 45,000 deposits in one block and 26,000 in the next. The Minter takes 1,850 a second, so that is a wait of 25 s even if
every Brindle block has a delivery, and 11 of blocks 363 to 398 had none. In four, the gateway's burns filled the block at the coordinator's own tip, after Brindle's reorg had held them up
for seven blocks. In six, the delivery came too late, while the nodes were taking most of a second to apply a block. One was the reorg's own.
Before the second run, the gateway learned to resend at once what a reorg drops, and the coordinator to [deliver in every block](every-block.md). That run also had three more cores at its worst moment.

**Two networks on ten cores** was a mistake. They kept the cores 84% busy. Nearly all of `instant`'s miss came from one stall of 30 s, during which every Brindle follower's CPU doubled.
Its cause was not traced. In the five minutes after it, with the other network's traffic over, acknowledgements took at most 59 ms at p99 and instant payments 1.44 s.

**The half hour** found what no shorter run could. Brindle's blocks held 37,000,000 gas against a target of 30,000,000, and an idle start had left the base fee so low that its growth went unnoticed:

| Block | 150 | 250 | 350 | 450 | 550 | 650 | 800 | 1,000 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Base fee, gwei | 0.0001 | 0.0013 | 0.027 | 0.43 | 4.7 | 63 | 398 | 475 |
| Mean gas of the last 48 blocks, millions | 26 | 36 | 37 | 37 | 34 | 37 | 31 | 31 |

At the cap on fees, the burns nearly kept up and the mints took the shortage. The wrong guess was that a load is carried if it fits the block's limit; it has to fit half.
The first suspect was the saturated machine, and that was a cause too: mints had waited up to 57 s by the tenth minute, with the coordinator that missed blocks in the failover run.
The load had read the gateway's reports of 2,331,000 payments by the end. Nothing had been paid twice or without a request, but a run that is stopped cannot show that none was lost.
Once deposits were late, the load's own look-ups of them added to the replicas' work, so the CPU figures after the twelfth minute overstate the gateway's.

## Under chaos

The kinds `gateway` and `gateway-sqlite` add the gateway's traffic and faults to a drawn scenario. They are two kinds so that a seed gives the same file whether or not PostgreSQL is installed.
Of the first 19 seeds, 10 on PostgreSQL and 9 on SQLite, one failed: in seed 3 of `gateway`, 485 requests were still queued at the end, which the checker reports as `payment_lost`.

In one phase, every burn was to a blocked recipient. The gateway refused a busy user's numbers 55 to 118, so the ledger's window stayed at 54, and the contract takes no number that is over 64 above that.
No program could have sent the later orders. The user has to use or cancel one of the free numbers, and the load never does. So a drawn phase through the gateway now blocks at most half of its burns,
and seed 3 then passed. The waiting orders said that they were waiting for earlier ones, although those had all failed.
They now name the numbers that would let them through.

A second reader agreed that the test was wrong: `Windows.standing` refuses those orders from anyone, and the gateway fails them as `order_expired` when their time is up. Chaos no longer reaches that state,
so `TestAnOrderBeyondItsWindowNamesTheNumbersThatLetItThrough` stages the gap, and shows that the order is paid once a free number is used.
