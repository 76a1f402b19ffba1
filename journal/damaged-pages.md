# Damaged pages in the gateway's database

## The problem

[One flipped bit in an index paid a key twice](bugs/run-9b.md). A row's checksum cannot help, because the fault is a row that is not found. The gateway needs to trust an absence.

## SQLite: a checksum in each page

| Option | Result |
| --- | --- |
| SQLite's `cksumvfs` | The Go driver does not include it |
| The driver's VFS for Go | It shares no write-ahead log between processes, so `gateway recover` could not run beside a replica |
| `PRAGMA integrity_check` at each start | It reads the whole file, and misses later damage and every row's content |
| Wrap the read and the write of the usual VFS | Chosen: 130 lines in `checked.go` |

Pages in the log need their checksums too. Otherwise `sqlite3`, which the runbook uses for backups, would copy a crashed gateway's log into the file, and leave it looking damaged.
But SQLite sums a page for the log before the VFS sees it, and drops the log from the first wrong sum. That sum is linear, so the trailer has three words, of which two cancel the checksum's effect on it.
`TestTheLogOfACheckedFileSurvivesACrashAndAnotherProgram` covers both.

An older file has no room in its pages. It is copied with `VACUUM INTO`, after a check of integrity, since checksums would otherwise vouch for old damage. A backup that `sqlite3` wrote takes the same way.
That check cannot see damage inside a row, so the runbook's backup is now `trestle gateway backup`, which reads and writes through the checksums.

## PostgreSQL: a second record of each key

The plan was to require `data_checksums`. Two things spoke against relying on that.

- They are off by default before PostgreSQL 18, and the runbook of 47ddc915 did not ask for them. Requiring them would have stopped every such gateway until its servers had been taken down.
- PostgreSQL takes a page of zeros for an empty one, with or without checksums. In a table, that hides its rows with no error.

| Option | Result |
| --- | --- |
| A second index | It leads to the same page of the table |
| A count and a hash for each range of keys | A look-up would read its whole range, which grows with the keys |
| A hash table of checked rows that must all exist | It proves absence, but rewrites a bucket for each payment, and needs splitting |
| A second table of keys | Chosen. Both copies must be hidden for a key to look new |

`trestle init gateway` turns `data_checksums` on for all the rest, and the doctor asks for them.

SQLite got the second record [later](bugs/warder-5.md), against a disk that drops a write.

## Cost

`BenchmarkLoad` at 3,000 payments a second for 8 s, before and after schema 13, in three alternating runs on a machine that was busy. The receipts and the clock's changes are in it too, and were not timed apart.

| For each payment | Before | After |
| --- | --- | --- |
| SQLite: CPU, µs | 168, 196, 184 | 192, 198, 199 |
| SQLite: p99, ms | 23, 21, 32 | 23, 22, 47 |
| SQLite: bytes | 301 | 304 |
| PostgreSQL: the gateway's CPU, µs | 155, 160, 166 | 175, 180, 173 |
| PostgreSQL: the server's CPU, µs | 82, 88, 92 | 109, 113, 106 |
| PostgreSQL: p99, ms | 23, 24, 40 | 25, 26, 24 |
| PostgreSQL: bytes, and bytes of log | 464, 689 | 514, 882 |

The second record is one more index that is written at random, and it is never pruned. That was not measured on a database that is larger than its memory.
