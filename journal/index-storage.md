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
for their page caches. A look-up of this mix costs about 0.9 ms, half of it in the database.

## A second attempt at the look-ups

The floor is about 0.16 ms for a look-up of this mix: 60 µs of `pread`, 50 µs to write the answer and 20 µs to encode it, all from the profile, and an
estimated 30 µs of HTTP. The target allows about 0.5 ms. **It is still missed.**

These runs have 20,000,000 transfers in tmpfs, five times peak, 5,000 users' streams and 10 unfiltered ones. Each was made once, for 24 s.
"Catching up" is 4 streams and 2 webhooks. The code before answered about 2,800 a second with the 4 streams alone.

| Database | Offered, answered a second | Catching up | p50, p99 | Cores |
| --- | --- | --- | --- | --- |
| SQLite, while being profiled | 5,000, 3,540 | yes | 5.4 s, 9.7 s | 3.5 |
| | 5,000, 4,920 | no | 180 ms, 1.1 s | 3.8 |
| | 3,000, all | yes | 2.4 ms, 363 ms | 3.3 |
| The same, once webhooks saved a backlog's progress only each second | 3,000, all | yes | 2.0 ms, 156 ms | 3.2 |
| PostgreSQL, whose server shared six cores with the ledgers and the load | 2,000, 1,850 | yes | 212 ms, 1.9 s | 2.4 |

The changes were not timed one by one on quiet cores. These gains are from profiles and small benchmarks on shared ones.

| Change | What it gained |
| --- | --- |
| A Bloom filter for each whole segment, of a byte a posting | Reading by reference fell from 580 to 270 µs, by transaction from 680 to 500, and by address from 1,400 to 1,020. That was before the two largest segments had filters too. They take 50 MB |
| A read beside a commit takes the history from memory | Until `Commit` returned, which includes a checkpoint, every read decoded 64 summaries. That was 2 to 3% of the CPU, all in bursts |
| Snapshots of the same blocks share whether the lanes fit | A statement for each lane of an answer, which was 3% |
| `LIMIT CAST(? AS BIGINT)` | SQLite compiled each statement with a bare `LIMIT ?` at every use, which was 1 to 3% |
| Transfers are encoded without reflection | 3.0 µs each, from 7.3 |
| A repeated look-up shares its JSON too, and a page makes one forecast | With the row above, presenting and encoding pages fell from 15 to 22% of the profile to under 10% |
| Streams are woken in waves of 100, 5 ms apart | Not measured by itself. It adds up to 0.3 s to their lag |
| Catching up counts its encoding, and gets a quarter of a core beside look-ups | Streams took 0.16 core and webhooks 0.14, for about 9,000 and 12,000 events a second |
| A page cache of 100 pages for each reader | Dropped: within the noise |

Two guesses were wrong. Pacing their CPU was meant to keep webhooks from slowing look-ups, but they also committed after each request, and any commit empties the
page cache of every SQLite reader. The overloaded run was not repeated after that was fixed. And the filters were meant to halve the database's part, which is
still 0.47 ms of a look-up: a user's page reads two rows for each transfer, from pages that no cache holds. Fetching pages is half of SQLite's time, and only half
of that is `pread`. The rest is the driver's page cache, with its one lock and one allocator for all connections.

The likeliest cause of the p99 is now Ashgrove's block. Every 12 s it brings 54,000 events, and for about 2 s the fan-out, the indexer and ten unfiltered streams
want over a core more than their mean. No trace has confirmed that. What remains to try is to spread that burst, to store a delivery beside its entry, and to
send PostgreSQL one query for all the runs of a page.
