Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAnOlderPageOfAFileRepeatsNoPayment|IfADiskDrops'

# On SQLite, one write that the disk dropped let a key pay twice

**Found by** an independent reading of [run-9b](run-9b.md), which listed it as a limit. One page of the keys' index was put back to its previous version. Its checksum was right, so a repeat was stored as a new payment.

**Fix.** SQLite keeps the second record of each key too, which only PostgreSQL had. The repeat now stops the gateway. That also removes three special cases.

**Test.** It fails without the fix. A second reader switched off the checks of spares, of keys and of departures, and saw each of the three tests fail.

**Cost.** `BenchmarkLoad/sqlite-3000`, in three alternating runs on a busy machine:

| For each payment | Before | After |
| --- | --- | --- |
| CPU, µs | 184, 199, 196 | 217, 214, 215 |
| p99, ms | 20.0, 20.9, 20.4 | 21.8, 21.7, 21.8 |
| Bytes | 304 | 331 |

**Both records.** A disk that dropped the writes of both records, and kept later ones, still let the key pay twice. So did an older version of a page of slots, in which a paid payment is queued.
No number of copies ends that, so each key, and each departure from the queue, is now in [an index whose rows the state names](../gateway-index.md). A dropped write can only make such a row missing, and the gateway then stops.

The disk could drop the state's write too. If a ledger's link follows that write, the gateway does not know the link, and stops. If none does, nothing was sent for the key, and the database is one that was rolled back by a few seconds.
An older version of a status or of a statement's row is [warder-5b](warder-5b.md).

**Requiring `data_checksums` would not help.** They catch a page whose bytes have changed on disk. They pass an older version of a page, which is this bug, and also a page of zeros, a file that was cut short, and damage in memory before the sum is made.
The gateway's own checksums and second records already cover the rows that decide a payment. So a requirement would stop every gateway whose servers lack them, and close nothing here. `init` turns them on, and the doctor warns.
