# An index whose reader can trust an absence

## The problem

Three needs met. Support had to find a payment by its recipient, sender, transaction, transfer or metadata among 40,000,000, without slowing acknowledgements.
A page of zeros [hid rows](bugs/warder-7b.md) of statements and of accounts' events. And a disk that dropped both records of a key [let it pay twice](bugs/warder-5.md).
The last two have one cause: a database says "no such row" in the same way whether the row never was or has been lost.

## Options

Only the last was built, so the others' costs are arithmetic.

| Option | Why not |
| --- | --- |
| A table of (term, Seq) with a B-tree | Seven rows for a payment, of about 70 bytes each, at random places. In a large database each costs a whole page of log after a checkpoint, and again when it is pruned. It can hide rows too |
| Each row names the one before | It served events, which are read in order. It proves nothing about a key, or about the newest row of an account |
| A third or a fourth copy | It makes the loss rarer, and does not end it |
| A tree of counts over the keys, with its root in the state | It is sound, but each new key rewrites a leaf and its parent under the route's lock, and a backup keeps all those dead rows |
| A count or a filter of all keys in the leader's memory | It grows for ever, and must be read again at each failover |
| A background audit of sums | It notices after the second payment |
| **A log of postings, folded into sorted runs whose rows never change** | Chosen |

## The design

A commit that holds the route's lock adds one row to the log, and counts it in the state. Under a lock of their own, replicas fold the log into runs, and merge runs a stride at a time.
A run has a fixed number of blocks, also empty ones, so a reader knows the key of each row that it needs. A lost write can only make such a row missing, which stops the gateway.
An older manifest is either still whole, or names rows that are gone. The ledgers' links vouch for the state.

There are three indexes, which differ only in how eagerly they merge. Every new key is looked up in each run of `records`, so that has about four runs and is rewritten more often. `searches` has many, and a run is swept once its payments are pruned.
A search's term ends with 21 bits of the account's name. So an account reads only its own postings, and not even a cursor shows that another has paid the same address. The owner ignores those bits.

A term such as a country has a posting for a tenth of all payments. Each run knows its lowest and highest Seq, so a page of results reads only the newest runs.
Postings are never corrected. A reorg leaves one behind, and the reader drops it when it compares the payment.

It replaced the table of accounts' events and the chain of entries.

## The price on the way in

Each new key is looked up in the index, in both spellings. One profile at 3,000 a second, on a busy machine, gave the statements 4.6 s in all. The index's reads took 0.5 s of that.
Two changes followed, which were not timed apart. A key without a spare is no longer looked up among payments, stubs and refusals, which had taken 0.4 s. And a replica keeps the blocks of the smaller runs, which had taken 0.35 s.
The largest item was older: 1.1 s for reading and raising each API key's spending, with a statement for each key in each commit. That was not changed.

## Measured

[lab/gatewayload](../lab/gatewayload/doc.go) ran on a virtual machine with 32 AMD EPYC cores and 128 GB, which ran nothing else. PostgreSQL was local, with no standby.
Its host was not quiet: the cores waited 28 to 243 s in all during each run of e21bb1e9, and under 8 s during the far shorter ones of 47ddc915.

### With 40,000,000 payments

This is **one run** of e21bb1e9, with two replicas, 20,000 API keys and 600 payments a second. Each row lasted 24 s.
The payments were copied in with their batches and indexes, but no events, and took 480 bytes each. They were all in the machine's memory, so a cold disk was not measured.

| | p99 of acknowledgements | PostgreSQL's cores |
| --- | --- | --- |
| Alone | 22 ms | 0.46 |
| Beside about 15 searches a second | 25 ms | 0.54 |
| As `pg_dump` begins, at up to 50 MB a second | 33 ms | 0.71 |
| 80 s into it | 22 ms | 0.61 |

The dump's own backend is in those cores. They did not climb, but a dump of hours was not tried.

| 71 searches over HTTP by the owner, of each kind | Median | Slowest |
| --- | --- | --- |
| A transfer | 8 ms | 16 ms |
| A transaction | 8 ms | 22 ms |
| A value of the metadata that one payment has | 8 ms | 30 ms |
| A recipient | 23 ms | 74 ms |
| A value that a tenth of all have | 24 ms | **124 ms** |

The last misses 100 ms. A search by sender was not timed, and the treasury as a sender is a larger term still.

### Webhooks and the peak

47ddc915 and e21bb1e9 took turns, three times each. With 20,000 API keys and 100 webhooks that each get every event, the p99 at 600 a second was 61, 52 and 42 ms, so two runs **miss** 50 ms.

For the peak, each replica had two cores. A cell has each run's p99 in ms, and then the median of PostgreSQL's cores.

| Offered a second | 47ddc915, three replicas | One replica | Three replicas |
| --- | --- | --- | --- |
| 8,000 | 85, 133, 133; 0.57 | 84, 139, 146; 0.62 | 51, 40, 40; 1.06 |
| 10,000 | | 301, 295, 276; 0.72 | 85, 58, 71; 1.37 |
| 16,000 | | over 3,600, in two runs | 131, 103, 129; 1.88 |
| 20,000 | | | 203, 192, 168; 2.04 |
| 24,000 | | | 2,952, 128, 189; 2.05 |

- **Twice one replica's rate within 100 ms is not shown.** Three held 10,000 in every run, and one held 8,000 in one run. No rate below 8,000, or between 10,000 and 16,000, was offered.
  At a p99 of about 130 ms the rates are 16,000 and 8,000. The leader then uses 1.7 of its two cores, and the others 1.2.
- **PostgreSQL's CPU is a miss, and has grown:** 86% above 47ddc915's, where it had been 30 to 70%.
  One replica costs it 0.62 cores and three cost 1.06 at the same rate, so much of it goes with the number of commits. Spacing a replica's commits by the number of replicas is the next thing to try.
