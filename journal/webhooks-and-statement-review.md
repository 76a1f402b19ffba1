# Review of the webhooks and the gateway's statement

## Found and fixed

Each has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| The API sent requests side by side by default, although 9d57691 promised order. A receiver that adds to a balance without a lock, or keeps a highest block, could lose credits | The API's default is one connection, and the manual's examples set 256. A busy receiver whose file is unchanged may now lag, which has an alert |
| A final statement lacked an order that was passed over and then paid. The gateway looks for those every 30 s, and some ledgers are final sooner | The books wait for a visit to such a batch |
| A replaced sponsor's last transactions were never booked | An account stays in the books |
| After the migration, a small payment that had ended in a block that was not yet final in every lane was left out without a note | `missing` names the time of the upgrade. Beginning the books at the head was tried first, and put a false note on a new gateway's first day |
| An account that had sent only before the books began had every whole block read, for ever | The books begin with the accounts' nonces, if the nodes have the final block's state |

A new test of a wind-down passed unchanged. Reading found no way to lose an event, or to send two bodies under one ID.

## The export

A million lines cost about 15 s of CPU, of which one goroutine spent 4.7 s on encoding. Now up to six workers both read and encode. All exports share them,
so exports cannot take more than half of the cores, or all of the database's connections.

Old and new were timed alternately, three times each, on one SQLite file and 22 shared cores under a load of about 65. No real node or network was involved.

| Seconds | CSV | JSON |
| --- | --- | --- |
| Old, with Go's default collector | 6.6 to 7.0 | 6.9 to 7.1 |
| New, with Go's default collector | 5.0 to 5.5 | 4.9 to 7.7 |
| Old, with the collector as a gateway sets it | 4.3 to 4.4 | 4.2 to 4.4 |
| **New, with the collector as a gateway sets it** | 2.5 to 2.6 | 2.4 to 2.5 |

So most of the earlier 11 s came from the machine's load, and from a benchmark that lacked the gateway's setting. It now has that setting.

## The replaced tests

They are as strict as before. The limit on bodies fell from 100 kB to 20,000 bytes, and the test receiver also skips known IDs. It now asks for 256 connections,
so the tests of reorgs and restarts still cover requests that go side by side.
