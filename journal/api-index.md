# The API's index: facts, joined when asked

**The problem.** A transfer's stage depends on two ledgers, either of which can reorg, and on heights that change every
second. Support staff need it by transaction, address or reference, which no node can search by.

| Option | Why not, or why |
| --- | --- |
| Ask the ledgers each time, as the client does | tens of requests for one answer, and no search by address |
| A row for each transfer, updated as it moves | a reorg needs an undo log, and a delivery may be indexed before its source |
| **A row for each thing logged, keyed by ledger and block; the stage is computed on reading** | a reorg deletes a range of keys, the ledgers are followed apart, and confirmations cost no write |

Only the last was built. It pays with a second query for each transfer shown. The stage rules are shared with the client
(`transfer.Describe`). Latency and the reserves' history need no rows: they follow from each block's totals.

**Missing logs.** Counts and hashes catch a missing `Queued` or `Delivered`, but not the dangerous ones: without its
`Parked`, `Skipped` or `Voided`, an unpaid transfer reads as paid. Those were first caught by the sum owed, by the count of refunds
against skips, and by the cursor's value. Now `Delivered` [marks such entries](next-cliff.md), and the count of refunds is gone. `TestEveryMissingLogIsCaught` hides each log of a history in turn. Old blocks
cannot be checked without an archive node, so they are stored unchecked, and nothing is served until a later block adds up.

**"Not found".** A lag threshold does not make it true: a replica that has just been thawed or cut off believes itself
current. So a miss asks the nodes for their head, in a question shared by all who are waiting, and waits for the index.
With that step removed, `TestReplicasUnderFaults` gets 4 empty lists for mined payments, each marked as not behind.

**Events.** A table of events would number them differently on each replica, and differently again after a rebuild. They
are read from the facts instead, in a fixed order within each block, and the cursor is a place in both ledgers. It costs no
write, and a webhook's queue is one cursor. The price: an event carries the transfer as it is now, and there is none for
signatures, which no ledger records. A timeline watches its own transaction for those.

## Reading any block

**The problem.** The indexer read each block's logs in one reply, and made two round trips for every block. One block of 72,000
deposits would have stopped it for good, and so would a node more than 500 ms away.

Every log query now names a lane and 32 chunks, so its reply is under 5 MB whatever the block holds. One step asks for all six
lanes, the new headers and the head's state together, which is one round trip however many blocks are new. A lane has more to
read only if its last chunk had a log. That rule needs no state, so it also works on old blocks of a pruned node. Usually the
page ends in a later block than it began, and the step commits the whole blocks before that one.

What remains is a single block that needs several pages. Only the last of these options was built.

| Option | Why not, or why |
| --- | --- |
| Keep the pages in memory | Memory grows with the block, and a restart loses them. |
| Store each page as facts, and have readers ignore what is past the tip | Every query needs the filter and must skip the hidden rows. After a reorg, the old and the new block would need the same keys. |
| Use `bridge.LaneReader` for each lane | It gives no order between lanes, debts and repairs, on which the stream's cursor and the settling of debts depend. |
| **Stage the raw logs in a table, and replay them in order in one transaction** | Readers and the decoder are unchanged, and a reorg is still one commit. |

The price is that the last transaction takes time in proportion to the block. Readers are not blocked, but the other ledger's
indexer waits for the database's one writer, and the replica reports that it is behind.

| `TRESTLE_SCALE=full`, SQLite, a busy machine, a restart after every page | Pages | Work | Largest reply |
| --- | --- | --- | --- |
| 200,000 deposits in one block, each in its own transaction | 18 | 17 s | 2.5 MB |
| One block that refuses and refunds them all | 34 | 25 s | 2.5 MB |

In `flood.toml`, a replica peaked at 164 MB, reported for 7 s that it was behind, and answered all of 5,475 requests, the slowest in
40 ms. An earlier run, whose flood was all single calls, reached 243 MB with a 64 MB page cache, which the SQLite driver's allocator
appears to double. The cache is now 24 MB. The look-up benchmark below has not been repeated with it.

Catching up over 10,000 nearly empty blocks takes 18 round trips. `DebtPaid` has no lane or chunk, so a block in which more debts
are paid than a provider will return is still unreadable there. That takes 10,000 different creditors whom the token has refused.

**A capped backlog.** To say whether a transfer waits for the cap, a look-up used to add up the queue until the room ran out,
which took 281 ms behind 52,000 deposits. Each row now stores the value of all earlier entries in its lane, so the sum is one
subtraction. Void entries take no room and are still added up one by one, but their number depends on the repair and not on the queue.

**Confirmations that change.** A `final` event used to be read from the block a fixed distance behind the stream's position. The
contract remembers only its last change, so a reader that was away for two changes could have skipped blocks. The stream's cursor
now records, for each lane, the first block that it has not announced.

## Figures
All from a shared 32-core machine with a load average of 25 or more.

- Through 5 minutes of peak traffic and the drain (`lagging-reorg.toml`), each replica took 43 CPU-seconds of the network's
  2,155, and 190 MiB. Three times peak was not measured.
- Storing 3,600 transfers and their deliveries in a small index takes about 0.2 s. Sparing the SQLite driver its goroutine for
  each statement made no difference (185 and 200 ms, against 191 and 208), and was dropped.
- 5 million transfers, each with a reference, are 3.2 GB, and took 16 minutes to seed.

2,000 look-ups a second against those 5 million, none of which failed. The traffic was 20 + 20 a second, and all ran at `nice 15`:

| | For | p50 | p99 | Worst lag |
| --- | --- | --- | --- | --- |
| First try | 60 s | 1.9 ms | 502 ms | 1.5 s |
| The seeded file synced before the start | 4 × 10 s | 1.5 to 1.9 ms | 31 to 74 ms | 0.2 s |
| Default collector, with the load's own tuned | 2 × 8 s | 1.7, 1.9 ms | 54, 41 ms | |
| `GOMAXPROCS=4` | 2 × 8 s | 1.4, 1.4 ms | 26, 26 ms | |
| `GOGC=800` | 2 × 8 s | 1.3, 1.5 ms | 18, 20 ms | |
| Both | 2 × 8 s | 1.6, 1.3 ms | 72, 15 ms | |
| `GOGC=800`, as built | 60 s | 1.4 ms | 30 ms | |

**At peak the target was missed.** In `peak.toml` at c2b4cea, with the whole network on the same 32 cores, 360,000 look-ups
over three minutes had a p50 of 1.4 ms and a **p99 of 65 ms**, against 50. None failed, the worst lag was 1.6 s, and the main
number did not move: 2.5 s and 12.6 s. It was one run, and has not been profiled. The suspect is the second in every twelve
when nine nodes execute Ashgrove's block at once, and the replica stores it.

The tail is mostly the machine's other work, so the short runs rank the settings only roughly. A look-up costs about 0.9 ms
of CPU.

One wrong guess: that replacing a whole side of the index would be as cheap as any reorg. A benchmark did so by accident,
and had not finished after 9 minutes. Old rows are no longer copied to the orphans, but deleting the index is still the
way to rebuild it.
