# The index on the permanent contracts: debts, takeovers and five times peak

## Debts

Version 1 kept one sum for each creditor, and a repair struck a sum. The index replayed each creditor's history to guess which payouts were meant,
in 715 lines with four kinds of doubt, and [api-111](bugs/api-111.md) was still open. The Escrow now names ranges.

| Option | Why not, or why |
| --- | --- |
| Call `fateOf` for each look-up | It costs `node_rate`, names no transaction, and gives no events |
| Keep a `settled` column on each payout, as before | A restoration overwrites it, which hides a strike from a reader that has yet to pass it. That is why events used to wait for restorations to be final |
| **Append a row for each overlap of a payout and a logged range** | Nothing is updated, so a reorg only deletes. A debt's state at any block is a sum of its own rows. One `INSERT … SELECT` settles any number of payouts |

Only the last was built, in 132 lines. A debt has an event whenever a block changes its stage, so a restoration now has one too.

Events used to show a struck true payout as `unknown`. Telling a true payout from a forged one was part of the guessing, so they now say `voided`, with `debt.struck`, as a look-up does.

One wait came back. With all of them deleted, 3 of 12 seeds of `TestNothingThatIsSaidDuringARepairIsTakenBack` failed: between the two ledgers' repairs, a struck refund was
announced as a deposit's, and Brindle's repair then showed that it was a copy's. That event now waits while the deposit's lane has diverged.

## A takeover

Receivers must get the old bridge's unsent events, and only version 1's tables have them.

| Option | Why not, or why |
| --- | --- |
| Keep the old API running beside the new | Its indexer calls `epoch()` on the Escrow, which reverts, so it stops following Ashgrove at the handover (seen with the real binary). And each API's `blocks` events would void the other's events |
| Index version 1's logs again | It needs a second decoder, paging and check of totals, and the guessing about debts |
| Move the old rows into the new tables | The numbers collide, so every row would be rewritten, and there would be no way back |
| **Leave the old tables, give the new ones a prefix, and run the same statements on both** | Opening costs a few queries at any size. Version 1 still runs on the database afterwards (seen with the real binary) |

The two bridges divide each ledger's heights at version 1's `HandedOver`. The new bridge is deployed a timelock earlier, so lists of blocks from `deployed_at` would
void days of the old bridge's events, even from a replica with an empty database.

Two wrong guesses, both about finality, were caught by a story in which the bridges wait for different depths. Old facts were first counted by the new bridge's rule,
which called one final too early. Then the Escrow's payment of an old debt was counted by the old rule, while its event was due by the new one.

Transfers' IDs repeat. The clients work an ID out from the ledger, so the API cannot offset it alone. Receivers add `source.hash` to their key, which is an upgrade step.

The fixtures were written by the binary of 9d57691, on both databases: `go test ./internal/services/api -run WriteTheFixtures -version1 PATH`.

## Five times peak

All figures are from a 32-core machine with a load of 25 to 70 from other work.

`BenchmarkFiveTimesPeak` stores 12 s of 1,500 transfers a second each way:

| Database | Traffic stored | Ashgrove's block | Brindle's 12 blocks | Share of 12 s |
| --- | --- | --- | --- | --- |
| SQLite | 96 s | 0.56 s | 1.20 s | 15% |
| PostgreSQL, without fsync | 96 s | 0.76 s | 1.00 s | 15% |
| SQLite | 15 minutes, or 2.7 million transfers | 0.94 s | 2.24 s | 27% |

The cost grows as the indexes by account outgrow the cache. In the long run a quarter of the time went to commits, and as much to B-tree inserts. Only another layout of storage changes that.

The one plain waste was a goroutine that SQLite's driver starts for each row. Without it, three alternating runs of 48 s of traffic took 1.67, 2.29 and 1.92 s an operation, against 1.91, 2.16 and 2.30 s.
Ashgrove's block was faster in all three, by 8 to 20%, and the total is within the noise.

Before that change, one replica on SQLite was polled for 205 s of a network that carried 1,500 + 1,500 a second:

| From hearing of a block to serving it | p50 | Worst |
| --- | --- | --- |
| Ashgrove, 18 blocks | 1.8 s | 3.6 s |
| Brindle, 202 blocks | 0.23 s | 2.9 s |

It was never `behind`, and used 0.25 cores and at most 194 MB. The database took about 700 bytes a transfer, which is 180 GB a day.
An unfiltered stream replayed 9,500 events a second, and that traffic makes 9,000, so it has almost no slack. A stream for one account passed 6 minutes of that run within 10 s.
