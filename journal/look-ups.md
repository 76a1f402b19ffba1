# A third attempt at the API's look-ups

**The problem.** The target is 8,000 look-ups a second at a p99 of 50 ms on four cores, beside streams and five times peak. [The second attempt](index-storage.md#a-second-attempt-at-the-look-ups) reached 3,000 at 156 ms, with 0.9 ms of CPU a look-up and half of that in SQLite.

**The floor.** Following the ledgers and feeding the streams take about a core. To stay under 80% of the other three, a look-up may take 0.3 ms. Writing, encoding and HTTP take about 0.1 ms of that, whatever the index does.
So the index had to go from 0.47 ms to under 0.1, with the rest of a request halved too. **It did not, and the target is still missed.**

## What each change gained

`go test -C lab ./lookups -run xxx -bench Reads -benchtime 6000x -loaded DIR` reads an index of 20,000,000 transfers in tmpfs from three threads. A cell is the CPU time of one read, in µs.
The machine had several times as much work as cores, which raises every figure and moves it by a third between runs. Compare only the rows of one pair, which ran back to back.

| Pair | Code | By ID | By transaction | By reference | By address |
| --- | --- | --: | --: | --: | --: |
| 1 | Before | 226 | 901 | 359 | 2,126 |
| 1 | One lasting mapping of the file | 174 | 744 | 272 | 1,306 |
| 2 | The mapping | 159 | 595 | 191 | 1,103 |
| 2 | And kept connections, in a run before and one after | 117, 106 | 531, 530 | 153, 152 | 1,026, 970 |

**The mapping.** SQLite's own had gained only a tenth. It stops at 2 GB, and every commit makes each reader unmap the file and fault it in again. A small VFS now gives all readers one mapping that lasts, so a page costs no `pread`, no copy and no turn at the driver's one lock.
It has two prices. An error of the disk ends the process, where it failed one read. And mapped pages count as resident: the process showed 3.7 GB, nearly all of it the system's cache. The pages are therefore unmapped whenever the file has grown by 64 MiB.
It was measured only with the file in memory.

**Kept connections.** In a transaction of `database/sql`, each query starts a goroutine to watch the context, and `BEGIN` and `COMMIT` are compiled each time. Readers now keep a connection with its statements.

**Filters after a start.** Building them took a fifth of a profile, for over 10 s, and none was used until the last was built. The smallest now come first, and are used at once. This was not timed by itself, nor was allocating a query's entries together.

## Where the rest goes

No part is large any more. Of a read by address, SQLite's own work is 44%, the driver and `database/sql` about 25%, and unpacking runs 17%. It makes about 25 queries: three searches, and a run and a delivery for each transfer.
The target needs a user's page in one or two queries, so the postings would have to hold the entry and its delivery. That roughly doubles the disk, and each delivery would rewrite a posting. It was not built.

## The whole benchmark

`lookups load` ran for 24 s at 3,000 a second, with all its streams and five times peak, on cores that another load test shared. The new code answered every look-up, with a p50 of 49 ms and a p99 of 865 ms, 3.1 cores and a resident size of 4.5 GB.
The code before fell 30 s behind at that rate, and the new code 10 s at 5,000, until a time limit cut both runs short. One run each on shared cores shows neither a gain nor a rate that holds.
