# The index's storage, its retention, and serving from it

## The problem

The index was the first service to saturate. It kept a row for each entry sent and each entry consumed, with nine secondary indexes between them.
Six of those had random keys, so each insert into a large index rewrote a page. A transfer took 718 bytes, and storing it took 51 µs in an
empty index and 98 µs at 2,000,000. Nothing was ever deleted, and every stream read the index by itself.

The targets were 30 µs and 250 bytes a transfer at 20,000,000, and 5,000 look-ups a second at a p99 of 50 ms beside 5,000 streams, on four cores.
**The storage and the streams meet theirs. The look-ups do not.**

Every figure is from one run, on a virtual AMD EPYC whose other cores were busy. "Shared" marks a run whose own cores were too.

## Storage

| Option | For one transfer | Verdict |
| --- | --- | --- |
| A row for each chunk, and a B-tree of 8-byte keys | 9 µs and 122 bytes in a prototype of 435,000, which fitted the cache | Not built. At 50,000,000 keys each insert dirties its own page: an estimated 25 µs for each of 2.5 keys |
| One such B-tree for each period | | Not built. A search looks into every period, and the default keeps them all |
| A hash trie or sorted levels that push postings down in bulk | An estimated 9 to 15 µs for the keys alone | Not built. Each posting is rewritten about 20 times |
| A key-value store beside the database | | Not built. It would not share the commit, nor run on PostgreSQL |
| **Runs, and postings in segments merged four at a time** | 14 µs and 146 bytes | Each posting is rewritten about 7 times, in order. A search looks into 10 to 20 segments |

A run holds one transaction's entries, because a reorg's orphans are then still found and deleted by transaction. Postings are hints that a reader checks,
so a reorg need not delete any. They are sorted by time within a key, so a list can start at any time, and "all transfers" is just one more key.
Version 1's rows are read as runs of one, by the same code. The package grew from 3,900 lines to 5,000, of which the retention has about 330.

| `trestle-lab lookups seed`, storing alone | Before | After |
| --- | --- | --- |
| Batched, SQLite | 88 µs over the first 2,000,000; 718 bytes | 12 µs over the first 2,000,000 and 14 over 20,000,000; 146 bytes; 88,000 a second |
| Single, SQLite, 500,000, shared | 128 µs | 31 µs; 391 bytes |
| Batched, PostgreSQL 15, 20,000,000, shared | not run | 26 µs and about 11 in the server; 200 bytes; 33,000 a second |

The worst million took 29 µs each, while the largest segments merged. PostgreSQL was at up to 458 bytes for the first 6,000,000, before
autovacuum caught up with the merges. Runs and segments were built together, so their gains are not known apart.

Following one node of each ledger at five times peak, with 20,000,000 indexed, the whole process took 1.10 s in a profile of 12 s. That is 31 µs a transfer, or
27 without the requests that it answered meanwhile. Merging took 7.5, hashing entries 3.6, and decoding the nodes' replies 2. Three nodes were not measured.

## Retention

| Option | Why not, or why |
| --- | --- |
| Delete all before the oldest unfinished transfer | One unpaid debt would keep everything |
| Delete postings with their runs | Those are the random writes again |
| Post kept runs again, marked to stay | Nearly every run is unfinished when the horizon first passes it, since its delivery is later |
| **Delete runs that have ended, remember the others, and let merges drop the rest of the postings** | A segment is rewritten once it is half a retention overdue |

A deposit goes before its refund, and an entry before its delivery, so what is left can always be described. A test moves the horizon over every kind of
event, and compares each remaining transfer and change with those of a whole index.

The clients needed changes too. The SDK took any 410 for a reorg and would have retried for ever, and the web app would have called a pruned payment unpaid.

## Serving

`trestle-lab lookups load` for 24 s, with the replica on four cores and five times peak flowing. Of its nine kinds of look-up, six return a page of up to 25 transfers.

| Code and index | Look-ups a second | Streams: of users, unfiltered, catching up | p50, p99 | Worst lag of the index, of a stream | Cores |
| --- | --- | --- | --- | --- | --- |
| Before, 2,000,000 | 2,000 | none | 0.6 s, 6.9 s; 42% failed | 18 s | 2.9 |
| After, 20,000,000 | 3,000 | none | 2 ms, 159 ms | 1.3 s | 3.1 |
| | 2,000 | 4,954, 5, 0 | 2 ms, 96 ms | 0.9 s, 2.7 s | 2.7 |
| The same, while emptying the log still held readers back | 3,000 | 5,000, 10, 4 | 0.5 s, 5.4 s | 1.2 s, 4.7 s | 3.4 |
| | 5,000 by ID and reference, of which it did 2,900 | 5,000, 10, 4 | overloaded | 1.1 s, 3.0 s | 3.5 |
| The same, before look-ups had a queue of their own | 5,000 | 5,000, 10, 4 | overloaded; 20% failed | 9.3 s, 26 s | 3.8 |
| PostgreSQL, 20,000,000, shared, 12 s | 1,000 | none | 4 ms, 22 ms | 0.9 s | |
| PostgreSQL, 20,000,000, shared | 1,000 | 5,000, 5, 1 | 34 ms, 1.1 s | 0.5 s, 3.5 s | |

One more run on PostgreSQL had not begun its look-ups after 150 s, with a million transfers to catch up on. The cause was not found. A repeat caught up on
400,000 in 12 s.

| Change | What it gained |
| --- | --- |
| One reader encodes the newest events for all streams | It takes 0.2 core at five times peak, and the streams of the third row another 0.2 |
| It keeps each ledger apart, and stops at the end of each block | By reasoning: with one chain for both, a stream that starts while the reader is behind may never meet it |
| Look-ups queue for six of the twelve connections | Under overload the index's lag fell from 9.3 s to 1.4 s or less, and the streams' from 26 s to under 5 s |
| A repeated look-up is read once a block | Not measured by itself. Reading is over half of a look-up's cost |
| SQLite's log is emptied without holding readers back | Not measured by itself |
| No memory limit, and `GOGC` 200 in place of 800 | 5,000 streams take the process to 900 MiB, so no limit of 96 MiB could stay. 80,000 visitors to an idle replica did not make the old one thrash |
| The driver's own page cache in Go | Dropped: fetching pages rose from 9% to 17% of the profile |
| `mmap_size` for readers | Dropped: a tenth less CPU, but the driver maps only the first 2 GB |

The estimate for a search was 100 µs, and it takes about 250. SQLite in Go spends 13 µs on each segment, and all connections share one lock
for their page caches. A look-up of this mix costs about 0.9 ms, half of it in the database. The likeliest next steps are a filter in memory that spares most
segments, one query for a page's runs, and keeping encoded answers. The p99 is over 50 ms well before the cores are full, and why was not established.
