# A way in without a lock, for several routes and accounts

## The problem

At 47ddc915 every write took one lock and replaced one JSON row. A third replica added nothing, and a database 10 ms away gave a p99 of 3 s.
Each API key that had paid that day was in the row, and so was each webhook. The queue was read from its first page, past every dead row that a backup kept.
Routes and accounts were to be added to that.

## Accepting

Everything behind the way in relies on dense Seqs in the order of arrival: pages, cursors, notes, and the leader's check of its history.

| Option | Why, or why not |
| --- | --- |
| Keep the lock, and hold it only inside the server | It is still one lock, and an index page that is not cached is read under it |
| A sequence, or a block of Seqs for each replica | Seqs get gaps and appear out of order, which all of those would have to learn |
| A lock for each key | A group of 1,000 overflows PostgreSQL's table of locks, and with stripes any two groups collide. A frozen replica would also hold the very keys that its callers repeat elsewhere |
| **Decide on a snapshot, let constraints refuse a race, and store the group as one arrival** | Chosen. It takes two round trips, and nothing waits for a replica while that thinks |

Only the last was built. The next write that holds the route's lock gives the arrivals their Seqs, so the rest of the store sees what it saw before. SQLite runs the same code, so the simulation covers it.
The price is that a payment's bytes are written twice, and that a route's payment rows are still inserted by one writer at a time, behind the acknowledgement.

Four things that the lock had given for nothing each needed a guard. `TestACommitFailsIfAnotherHasChangedWhatItReliedOn` stages each race.

- **A key** is won by inserting its second record. A key in quotes also writes to the row of its bare spelling.
- **A reference** has a hold while it is in an arrival. After that, the commit looks for a payment above its snapshot's last Seq.
- **A limit** is a row for each API key and day, which the commit raises only if the sum stays within it.
- **A recovery** must not be overtaken by a frozen replica. Going stale changes every receipt, and a commit fails if its own has changed.

Two more followed. After a crash, arrivals can be taken in again in another order with the same payment last, so each payment has a stamp of the write that gave it its Seq.
And a payment's time is acknowledged before its place is known, so lists by time allow for the longest lag that there has been.

Receipts moved from the state to a row for each process. [The rule](noticing-a-loss.md) is the same, and nothing is dropped from them any more.

## Routes

A column for the route would have needed a bound in every range query, and a new index on tables of any size. So each route has its own tables, and a session renames them.
The SQL did not change, and schema 12's tables are route 0's as they stand. Keys, refusals, limits and webhooks are shared.

Events need one order. Their numbers are drawn inside the server, under a lock that lasts from a commit's last statements to its end. A lock held across a round trip would have tied all routes to the slowest.

**What this gives up.** After a loss of data, a route's lost keys are unknown until it has been recovered. If another route is open meanwhile, a request that reuses such a key there is paid.
It is a different request, which should have got a conflict. `recover` reads every route before it opens any, so this needs an operator who leaves a route out.

## Accounts

An account's name is hashed into its keys' IDs, so tags, notes, stubs and refusals needed no change. Slots and rows of events have 21 bits of the name's hash, and an index says which rows of events have each.
Without that index, an idle account would scan everyone's events at each poll. Lists have a cursor that can pass over others' payments, so they only filter pages.

## Dead rows

A row that changes often gets a new key each time, so that a reader finds the newest at once. Arrivals are numbered by their transactions, and the state has the number below which all have ended. Each queue remembers its first page.

**The first version was worse than the old one:** with a snapshot held, PostgreSQL went from 0.86 to 2.18 cores in 204 s. It had planned `max(version)` and three joins while their tables had one row, and those plans read every dead version:
749 index entries for each receipt after 36 s. With `ORDER BY … LIMIT 1`, and a statement for each row in place of each join, that is 1.

Deferred payments and held ends are still read past their dead rows. Those grow with such payments, and not with the load.

## Webhooks

Each replica reads and encodes an event once, and keeps the last 32 MB. A request only points to its events until it is sent. Senders share half of the cores, and one commit has the positions of all of a replica's webhooks, under a lock of their own.
With the collector at 400% and no limit on the heap, a leader reached 1,169 MiB. It now runs at 100%, with 128 MB of ballast that is never touched.

## Failover

A new connection tried the hosts in turn, and waited 2 s for a dead one. It now asks the others after 200 ms, and keeps asking while the dead one is silent.

## `/readyz` after a 503

A replica that met a damaged page answered 503 at once, but `/readyz` showed what a loop had found up to 250 ms before. It now reads the store's last fault itself.

## Measured

### The peak, on an idle machine

[lab/gatewayload](../lab/gatewayload/doc.go) runs a release's own programs. 47ddc915 and d4e53584 took turns in its `BenchmarkPeak`, three times each with no warm-up run, on an idle virtual machine with 32 AMD EPYC cores.
Each replica could use four cores, and PostgreSQL 15 was on the same machine with no standby. Two lines of the benchmark were changed: it offered only the four rates below, for 12 s each, and reported each step's CPU.
A run stops after a p99 of over a second. A cell has the median p99 in ms, and the range.

| Offered a second | 47ddc915, one replica | 47ddc915, three | d4e53584, one | d4e53584, three |
| --- | --- | --- | --- | --- |
| 5,000 | 51 (45 to 54) | 47 (26 to 54) | 43 (34 to 49) | 62 (46 to 66) |
| 10,000 | 385 (150 to 397) | 116 (113 to 209) | 46 (44 to 66) | 39 (36 to 39) |
| 15,000 | 1,330 (686 to 1,411) | 1,584 (509 to 1,762) | 76 (71 to 88) | 66 (50 to 99.7) |
| 20,000 | 2,221, in one run | 1,991, in one run | 123 (100.5 to 349) | 87 (79 to 120) |
| The highest of these within 100 ms, in each run | 5,000 in all | 5,000 in all | 15,000 in all | **15,000**, 20,000, 20,000 |

- **20,000 a second with three replicas was met in two runs, and missed in the first,** at 120 ms. No higher rate was offered.
- **Twice one replica's rate is a miss as measured:** 20,000 against 15,000. It would take at least 30,000, which was not tried.
- The steps are coarse. The old limit lies between 5,000 and 10,000, so these figures do not show a gain of four times.
- At 5,000 a second, three new replicas had a higher median than three old ones, though the ranges overlap.
- A step is one Ashgrove block, and the ledgers may fall behind. These are rates of acknowledgements in a burst, and not of payments that end.

At 20,000 a second, a lone replica used 3.4 to 3.6 of its four cores, which is probably its limit. Three used 5.3 to 5.7 of their twelve, and PostgreSQL 2.0 to 2.3 cores.
No profile was taken, and the leader's share was not recorded, so what limits three is not known.
The database pays for the gain: at 10,000 a second with three replicas it used 1.20 cores (1.15 to 1.26), against 0.71 (0.63 to 0.76). The replicas used about the same, 3.2 against 3.3.

On a busy machine, with two cores for each replica, single runs had reached only 4,000 with one replica and with three, and 47ddc915 2,000 and 4,000.

### The other targets, on a busy machine

[Later runs](gateway-index.md#measured) repeat some of these on an idle machine. Each figure is **one run on a shared machine**, whose load was 25 to 115 on 32 cores, so all are rough. The changes were not timed apart.
The first row had all cores, with two for each replica. The others had four cores for everything, with the ledgers and the load. The webhooks and the old snapshot are **misses**.

| | 47ddc915 | Now | Target |
| --- | --- | --- | --- |
| p99 at 3,000 a second, with the database 10 ms away | 3,602 ms | 55 ms | 100 ms |
| p99 at 600 a second, with 20,000 API keys | 4,674 ms | 37 ms | 50 ms |
| The same with 100 webhooks that each get every event | over 1% not acknowledged | 130 ms, and the webhooks fell behind | 50 ms |
| The same with 20,000,000 rows, and then with a snapshot two minutes old | not run | 33 ms and 56 ms; 0.50 and 0.53 cores of PostgreSQL | 50 ms with 40,000,000 |
| From the first commit that Patroni's new primary confirms to the first acknowledgement | not run | under 0.1 s, after 22 to 23 s of Patroni's | 2 s |

The store alone, in `BenchmarkLoad` on four cores, pays for this in CPU and log:

| | Before | After |
| --- | --- | --- |
| PostgreSQL at 12,000 a second: p99 | 206 ms | 61 ms |
| CPU for a payment, in the gateway and in the server | 74 and 73 µs | 96 and 108 µs |
| Bytes of tables, with dead arrivals, and of log | 475 and 807 | 615 and 1,050 |
| SQLite at 3,000 a second: p99, and CPU for a payment | 40 ms, 274 µs | 37 ms, 335 µs |

Gateways of 530cbd75 and 47ddc915 were killed with 330 payments in five statuses, on SQLite and on PostgreSQL. The new one gave every repeat its ID and time, kept the events and the day's spending, and paid each payment once.

## What went wrong

The goroutine that gathers groups counted one after it had handed it on. No unit test and no seed showed that. `lost-primary.toml` did after 22 s, as a panic.
That run was cut short before its large deposits were final, so it has no verdict. Its slowest request took 44 s, of which Patroni took 31.
A light copy with 100 accounts, 130 s and a sixth of the load passed after the fix.
