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

## Against 47ddc915, on quiet cores

47ddc915 and e4adbd82 ran in turn on an otherwise idle machine, each with an index that its own lab had seeded. The replica had four cores, the load eight, and five times peak the other twenty.
To save time, the index held **8,000,000 transfers** (1.1 GB, in tmpfs), and the network had 100,000 users and confirmations of 2, 3 and 4. Each run asked for 20 s at 3,000 a second, and then a new replica on the same index for 20 s at 5,000, with all the streams.
No look-up failed. A cell has the three runs in order.

| A second | Commit | p50, ms | p99, ms | CPU for a look-up, ms | Resident, MiB |
| --- | --- | --: | --: | --: | --: |
| 3,000 | 47ddc915 | 65, 1.4, 1.9 | 653, 101, 140 | 1.17, 1.10, 1.14 | 1,372, 1,552, 1,442 |
| | e4adbd82 | 1.7, 1.4, 1.4 | 141, 113, 123 | 1.10, 1.05, 1.08 | 2,741, 2,714, 2,754 |
| 5,000 | 47ddc915 | 5,566, 166, 1,537 | 9,123, 807, 2,843 | 1.09, 0.77, 0.87 | 1,866, 1,521, 1,959 |
| | e4adbd82 | 10, 5.5, 3.4 | 582, 492, 303 | 0.73, 0.71, 0.71 | 2,882, 3,005, 2,831 |

**At 3,000 a second the p99 shows no gain,** and the CPU time, which includes the streams, fell by about 5%. **At 5,000 the new code keeps up,** where the old fell seconds behind in two runs of three. Its worst p99 was under the old code's best.
The old code's first run waited 14 s for its host's cores, and the others under 2 s, so it overstates the gain. The price is 0.9 to 1.4 GiB more resident memory, counting mapped pages.

**No run met the p99 of 50 ms,** and 8,000 a second was not tried. These are whole commits, so the mapping's share of the gain is not known. Neither is the result with 20,000,000 transfers, or with the file on a disk.
