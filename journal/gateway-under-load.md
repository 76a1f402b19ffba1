# The gateway under a lasting load

Five things were slow at 47ddc915. [Later runs](scenarios-at-the-target.md) played the whole scenarios. Only the CPU and the last section were timed on a machine of their own. **Every other figure is one run on a machine whose load was 60 to 120 on 32 cores,** so times are rough, and nothing was played for half an hour.

## A busy sender

**Problem.** Using number n of a window ends n - 64. An order therefore waited until all such orders were final, which takes 3 to 12 blocks. That allows about 20 orders a second.
The floor is what any order waits: 0.4 s for company, and a block.

| Option | Why, or why not |
| --- | --- |
| Go beyond the window only within one transaction | It was built. A sender still gets one batch for each wait for finality |
| Send only batches of 64 or more, which the ledger passes over whole unless the one before has run | It trusts nothing. But a sender of 30 a second waits 2 s for each, and every change from small batches to large ones waits for finality |
| Send each batch's numbers in falling order | One batch then cannot end another's orders, but the two after a lost one can |
| Link the sponsor's batches, as the treasury's are | The ledger would keep their order, and their notes could ride along. It is the better design, but with one key it joins the two senders and their recoveries. Not built |
| **Rely on the sponsor's nonces, for orders that only it may submit** | Chosen |

A batch is signed only once a node has taken each batch whose orders it would end. It keeps its nonce until it is final, so a reorg brings them back in order.
A trial run at the head would pass over a batch whose precursor is in no block, so a transaction that has not run is renewed without one.

Deferring an order that was ahead made the wait grow. It came due at 64 a second, and all later orders were then ahead too. Such orders now stay in the queue for 5 s, and after that come due at 640 a second.

**What this gives up.** A new leader does not hold the old one's nonces. If one of those transactions is lost and two later ones are not, the lost one's orders fail as `number_expired`. That answer is true, and no money moves.

| Three senders of 100 a second | From the request to a block, p99 of all burns | Acknowledged, p99 |
| --- | --: | --: |
| 47ddc915, at 30 a second | 41 s, and growing | |
| `busy-senders`, light, for 40 s with 50,000 users | 1.67 s | 39 ms |
| `busy-senders` unchanged, on 16 cores | 2.98 s | **211 ms, a miss** |

The whole run met its other limits, and all 288,275 payments ended once.

## When a ledger is full

**The floor.** The base fee is level when blocks are half full. These are calculated from [the gas table](../docs/gas.md), with the gateway's notes and tags: 22,200 for a mint and a burn and 1,789 on Ashgrove, or 39,000 and 2,657 under Amsterdam.

| Gas in a block, in millions, and its target | Ashgrove | Brindle | Cedar | Dunlin |
| --- | --- | --- | --- | --- |
| `one-ledger-half-hour` | 27.9 of 30 | 28.9 of 30 | | |
| `routes-half-hour`, with its fills and onward transfers | 53 of 100 | 18.5 of 30 | 40 of 80 | 4.5 of 15 |
| `routes-burst` | 96 of 100 | **31.1** of 30 | 78 of 80 | 13.3 of 15 |

So both long scenarios fit, and in `routes-burst` Brindle's fee rises about four times. The control is for loads that do not fit.

| Option | Why, or why not |
| --- | --- |
| Advise a lower `max_fee_gwei` for the gateway | Its batches are signed by then, so they cannot be cancelled, and they hold up the links that vouch for the database |
| Keep blocks at their target | It would slow every burst, and stop the gateway whenever others fill a ledger |
| Stop above one base fee | It would stop a small sender too, who is not the cause |
| **A share of each block that falls as the base fee rises** | Chosen. The fee adds up the excess gas, so errors in the estimates only move the level at which it stops |

**The first version did not level off.** On blocks of 8,000,000 the fee passed 135 gwei with blocks 80% full. The share had fallen, but the mempool held what the full blocks had left out. A queue may now have four blocks of its share in flight.

Brindle then had blocks of 6,000,000, and was offered 100 deposits and 300 burns a second:

| Block | 45 | 77 | 99 | 121 | 143 | 165 | 187 | 210 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| Base fee, in gwei | 0.7 | 4.7 | 21 | 64 | 54 | 59 | 55 | 53 |
| Blocks are full by | 75% | 79% | 80% | 66% | 52% | 55% | 49% | 48% |

The fee peaked at 68 gwei. The mint p99 was 2.3 s, burns waited up to two minutes in the queue, and all 87,832 payments ended once.

Only a payment's source is rationed. Deliveries that alone take over half of their destination's gas, such as releases to individuals, still raise its fee.

## Deposits

[stress-3](bugs/stress-3.md) has the constants. Offered 4,000 of the treasury's deposits a second on large blocks, the gateway sent 3,895, where 47ddc915 sent 2,667. It sent all of 300 customers' deposits a second, where that sent 100.

## A new leader

A new leader looked at ten inherited batches a second, so 790 took 79 s. The floor is the lease of 3 s, and one visit of each batch. It now visits eight at a time for each queue, with no pause. Sealing has visitors of its own, so it does not wait for them.

`gateway-failover` was cut to a light network on which each replica is killed in turn, after the open batches have built up. Every payment ended once in all three runs.

| Offered a second | Where | From an end to its webhook, p99 | The slowest acknowledgement | To a block, p99 |
| --- | --- | --: | --: | --: |
| 1,500 + 1,500 | 16 cores | no webhook | 0.95 s | 17 s |
| 1,500 + 200 | shared cores, three threads a process | **30.4 s** | 28 s | 34 s |
| The same | the same, with the data in memory | 9.8 s | 9.4 s | 28 s |

So the target of 10 s is **not shown**: a p99 is not the worst case, and one run missed it. A lone replica that is short of CPU was slow to acknowledge and to seal while it caught up, and the unpaced visits may add to that.

## CPU

The floor is about 0.08 ms: 0.04 for half a signature, 0.03 for a request's system calls, and the rest for hashes. The target of 0.4 ms is **missed**.
A profile of two replicas with four threads each, on a light network, came to 0.56 ms and had no peak:

| For a payment | ms |
| --- | --: |
| Serving its request, of which the signature takes 0.055, JSON 0.03 and system calls 0.02 | 0.23 |
| Following it, in about five visits of its batch | 0.075 |
| Committing it, in groups every 15 ms | 0.045 |
| Sealing it, and its note | 0.045 |
| Nodes' sockets, polls, the collector, the scheduler, and what the profile did not sample | 0.16 |

The leader allocated about 60 KB for a payment. One change sized the store's lists ahead, kept a socket's buffer, read nodes' replies in one pass, and took needless work out of signatures, dead ends and the limit on connections.
It ran in turn with its parent on 32 idle cores, in `gateway` cut to 200,000 users and short confirmations, for 24 s from the 35th. Its parts were not timed apart.

| ms for a request, both replicas | Run 1 | Run 2 | Run 3 |
| --- | --: | --: | --: |
| Before | 0.822 | 0.791 | 0.753 |
| After | 0.734 | 0.718 | 0.683 |

That is 9%. The same code took 0.60 ms on 16 busy cores, though it was falling behind there. So idle threads may cost much of the rest, and a lower `GOMAXPROCS` is the first thing to try.
After that come keeping a batch's logs between visits, and noting orders in their own transactions. Longer groups would save up to 0.02 ms, and add 5 ms to each answer, so they were left.

## Ten times peak

**Problem.** A light `routes-burst` of 60 s, on 16 crowded cores, had all of its 3,000 + 3,000 a second acknowledged, while sealing nearly stopped. The p99 to a block was 99 s, writers ended each other's sessions as frozen, and leaders lost their leases.

**The trace.** Samples of `pg_stat_activity` showed a server that waited for its clients. Samples of the goroutines showed 14 visits on average waiting for their routes' locks, with the seals and the renewals of leases among them.
A round trip takes far longer on a busy machine. Acceptances make up for that with larger groups, but each of a leader's writes took a turn of its own, of three round trips. Sealing 2,000 orders needs two turns, and took 5 s.

The first guesses were wrong. Few acceptances waited for a connection, and taking arrivals in was 1.4% of the CPU.

| Change | Why |
| --- | --- |
| **A leader's waiting writes share a commit,** up to 16 of them, with the renewal first | A longer wait makes a larger commit. Letting seals go first would have starved the visits that they wait for |
| A write whose pages were read ahead makes no further round trip | It holds the lock for two in place of three |
| A writer counts as frozen after 2 s, and after 700 ms only if an acceptance may be waiting for its rows | A slow one lost its work, and with a seal its term. The price is that a frozen standby replica can hold up sealing for 2 s |
| A timeout drops all connections only if the *last* round trip was long | New connections prepare every statement again |
| Acceptances have at most six of the twelve connections for writing | Three routes could take them all |
| Only the leader merges the indexes, and the others read its lease without the backlog | They waited for its lock, and decoded every arrival |

**The changes were not timed apart.** They ran in turn with their parent on a virtual machine of 32 cores, on light networks with 200,000 users, short confirmations and 40 or 50 s of traffic. Two or three networks ran at once, on cores of their own.
Its host had other work, so each table gives the seconds for which the machine's cores waited for the host's. Those explain more than the change does.

| `routes-burst` on 26 cores, the worst route | Before | After |
| --- | --- | --- |
| Waited for the host | 289, 123, 6 | 191, 56, 3 |
| Acknowledged, p99 in ms | 445, 113, 72 | 270, 87, 60 |
| To a block, p99 in s | 12.8, 12.4, 12.5 | 12.6, 12.5, 12.4 |
| The same for Brindle's burns | 8.7, 5.2, 2.2 | 2.9, 1.7, 1.8 |
| From an end to its webhook, p99 in s | 15.5, 9.2, 5.2 | 5.9, 5.5, 4.9 |
| The replicas' CPU for a payment, over the whole run, in ms | 1.66, 1.55, 1.55 | 1.64, 1.52, 1.51 |

So with enough cores neither version collapses, and every payment ended once. The same load was also put on six cores, which is under half of what it needs, and cut short:

| On six cores | Before | After |
| --- | --- | --- |
| Thousands in a block after 45 s, in the same runs | 35, 96, 99 | 115, 86, 119 |
| Thousands of 241 that had ended after 100 s, in the runs of the next table | 237, 153, 210 | 241, 208, 222 |
| Errors from an ended session, in all six runs | 68 | 3 |
| Leases lost, in all six | 14 | 9 |

**Overload is better, and not solved.** Leases are still lost, and in two noisy runs acknowledgements took 38 and 48 s at p99, against 7 and 37 s before. Nothing slows the way in when sealing falls behind, short of `max_queue`.
A plan also has at most 2,000 orders, however long its round trips take. Those two are what to try next.

| Beside those last runs | Before | After |
| --- | --- | --- |
| Waited for the host | 1, 319, 83 | 2, 537, 265 |
| `gateway-failover` with one replica killed and then the other frozen: webhooks' p99 in s | 5.4, 7.9, 5.9 | 5.1, **12.6**, 9.5 |
| `busy-senders`: acknowledged, p99 in ms | 30, **101**, 32 | 24, **606**, **307** |

Only the first pair had a quiet host. The others cannot show that the new code is no worse on a noisy one. A leader has fewer open batches in these short runs than in the whole scenario.

**Where the CPU goes** with 100 accounts: 18 to 21% serves requests, and 9% commits them. The webhooks take 15 to 20%, since every replica reads and encodes every account's events. Encoding only those that it sends would save about 4%, and was not built.
PostgreSQL's busiest statement is the update of the accounts' daily sums.

**`payment_lost` in a run that is cut short** is the checker's name for a payment that is still queued, and `misreported` for one that it had no time to ask about. The run that collapsed was played again and left to drain: all 360,743 payments ended once, with neither finding.
