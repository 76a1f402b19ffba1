# The gateway's storage

The gateway has to acknowledge 3,000 payments a second within 100 ms, each synced to disk, while the leader moves every payment four times.
That is 259 million payments a day. Limits must be exact across replicas, events must be readable in order, and any replica may freeze.

The figures are from `BenchmarkLoad` in `internal/services/gateway/store`, on 10 cores of an AMD EPYC with PostgreSQL 15. Other work shared the disk, so p99s vary a lot between runs.

## What is written

| Option | Disk for a payment | Log for a payment |
| --- | --- | --- |
| A row with an indexed status, updated four times, and a row for each of three events. Built in SQL only, for 90,000 payments | 3,133 bytes, or 1,321 after `VACUUM FULL` | 5,059 bytes |
| That row's insert alone, as a floor | 380 | 611 |
| **A row that never changes, with all else packed** | 408 | 690 to 760 |

A **page** holds the status, route, amount and batch of 128 consecutive payments. It is also the queue, and the index for lists by status and direction, through
two bit masks. A **batch** holds its members' progress, in about two bytes each, since they share their transactions and blocks. One row of **events** covers one call of `Record`.

A queue table was considered and not built. It costs an insert and a delete for each payment, and its head is all dead rows.

The price is paid by look-ups. One `Get` decodes a whole batch, which took 3 ms for 1,000 members on a busy machine. A list of 1,000 took 13 ms, and 4,000 events took 33 ms.

## One lock

Every write takes one advisory lock and replaces one row of state. Limits, tallies, the lease and the order of events are then plain Go, the same for both databases.
Separate locks for intake and for the leader were not built, because both write the newest page and the tallies.

**A frozen holder.** `idle_in_transaction_session_timeout` does not cover a client that stops between the messages of a statement, or while rows are sent to it. So the replica that
waits ends the holder's session, once that has waited 700 ms for its client. Through PgBouncer 1.18, the other replica was held up for 0.8 s.
Most writers now get 2 s, because [a busy machine](gateway-under-load.md#ten-times-peak) looked frozen.

**The first version held the lock for too long.** It had a p99 of 27 ms at 3,000 a second and 47 ms at 12,000, and I took it to be finished. With other work on the disk, the p99 at 3,000 was 109 to 1,038 ms.
In `gateway.toml`, on cores that were 93% busy, the slowest request took 1.2 s, and the holder spent 85% of its time waiting for its own client. Two changes followed.

1. **Free the lock before the sync.** A write commits asynchronously. A chained transaction in the same session then logs an empty message, and waits for the disk and the standby.
   Repeated requests are also described after the lock is freed, and no longer under it.
2. **Send statements together.** The reads travel with the request for the lock, and the writes with the commit. The holder waits for its client once, where it waited eight times.

With each sync made 20 ms slower, at 3,000 a second, in three alternating runs:

| Version | p50, ms | p99, ms | Go's CPU for a payment, µs |
| --- | --- | --- | --- |
| The first | 64, 64, 63 | 195, 188, 177 | 118, 129, 120 |
| With change 1, and commits 15 ms apart instead of 8 | 24, 25, 23 | 44, 45, 61 | 236, 240, 236 |
| With both | 24, 24, 24 | 47, 45, 42 | 169, 158, 159 |

The first version used less CPU because its queue made its groups larger. Change 2 is for a replica that is short of CPU, which this benchmark is not. In the next run of
`gateway.toml`, the slowest request took 100 to 300 ms, but the leader's reading of logs had also become cheaper by then.

**The spacing of commits** trades latency for CPU. On the first version, at 3,000 a second:

| Least time between a replica's commits | Go's CPU for a payment, with the load generator | PostgreSQL's |
| --- | --- | --- |
| None | 196, 206, 304 µs | 127, 138, 189 µs |
| 8 ms | 219, 218, 251 | 133, 139, 158 |
| 20 ms | 169, 186, 187 | 106, 116, 111 |

It is now 15 ms.

## Visible is not durable

PostgreSQL shows a commit whose wait for the standby was interrupted, and with change 1 it briefly shows every commit before the sync. A retry that merely found its key
would acknowledge a payment that a failover can lose. So a repeat waits for the log like any write. So does a read that shows a status which no ledger does: I missed that
at first, and a look-up could say `cancelled` of a payment that the standby still had queued.

For the same reason a leader may have read payments that a crash takes back, whose numbers then go to others. A term remembers the newest payment that it has seen, and
ends if that one has changed. At first only reads and seals checked that, so the term would have kept its lease and done nothing.

## A large database

The three indexes of a payment are keyed by hashes, so each insert dirties pages at random. With 20,000,000 rows in them, the first version's p99 stayed between 26 and 34 ms, but
the log grew to 7,081 bytes for a payment in the 50 s after a checkpoint. A full day at 3,000 a second has 13 times as many rows, and was not measured. I expect the next limit there:
an index page that is not cached is read under the lock.

## Webhooks

Five times peak makes 9,000 events a second. With bodies of 64 KiB and a receiver that answers in 50 ms, one request at a time carried 1,291 a second, and 16 carried 16,271
(`BenchmarkBacklog` in `internal/services/gateway/notify`). So by default only each payment's events are in order.
