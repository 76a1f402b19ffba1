Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAnOlderVersionOfAStatementsRowIsNoticed|TestAnOlderStatusIsNeitherShownNorActedOn'

# A disk that dropped one synced write could make the gateway show an older status or statement

This is what [warder-5](warder-5.md) left. A row that is changed in place comes back in its older version, with a right checksum. A statement then lacked a payment, and a payment showed an earlier status.
It was worse than had been read: a paid payment whose page said `queued` could be cancelled or denied, so its caller would have paid it in another way.

**Fix.** One commit already writes each of those facts to two tables, so readers now compare them, and stop the gateway if they differ. Nothing more is written.

| Row | Is compared with | By |
| --- | --- | --- |
| A batch's progress, or a page that has its member | Each other. The reader has both already | Whatever describes a payment |
| A page in which a payment is queued | Its departures in [the index](../gateway-index.md), as sealing does | Look-ups, lists, cancellations and denials |
| Entries that say their batch is open | That batch | Statements |

**Not chosen.** A count of versions for each row, in the index, would also notice two writes that are dropped together. It adds postings to sealing, and a round trip to every read.
An exact count of the open entries would be cheaper for statements, but a corrected clock changes it.

**Test.** All fifteen cases fail without the fix.

**Cost.** Acknowledging and sealing make no new query. A statement reads the batches that are still open, which was not timed. These are three alternating runs on SQLite, at a load average of 70 to 110:

| | Before | After |
| --- | --- | --- |
| CPU for a payment in `BenchmarkLoad/sqlite-600`, µs | 883, 924, 967 | 926, 957, 976 |
| Its p99, ms | 36, 34, 32 | 42, 55, 29 |
| `BenchmarkGetOfAQueuedPayment`, µs | 437, 426, 433 | 1,265, 1,326, 1,479 |

A release that sums entries in another way must not compare the rows of an earlier one, as this one does not compare those of 47ddc915.

**What is left** is [open](warder-5c.md).
