# Statements, filters and fees

## The problem

A payments team could follow one transfer, but could not close a day. There was no filter by time or stage, no export, no fee on a transfer and no statement.

Three things stood in the way. The index stores facts and never a stage, so that a reorg only deletes. It finds an account's entries by postings, at one row
for each run of up to 64 entries, and a payout partner is in most runs of burns. And a balance is the token's state, which an ordinary node keeps for about 128 blocks.

The targets were a statement of a million transfers in 5 s, bounded work for every request, and the index's earlier 30 µs and 250 bytes a transfer.

## Summing

| Option | Cost | Verdict |
| --- | --- | --- |
| Read the account's runs by its postings, and join them to their deliveries | An estimated 20 s for a partner's 500,000 transfers, which lie in about 300,000 runs | Kept only for the ends of a period, and for accounts that are not busy |
| A row of sums for each account and hour | A random write for each user, which is what [the postings](index-storage.md) were built to avoid | Not built |
| Amounts in the postings | A posting is a hint that outlives a reorg, so each would still need its run | Not built |
| **Sheets: once 512 runs have ended, a tally for each account that is in six or more of them** | 3 µs and under a byte for a batched transfer | An account costs at most five runs or one row for each sheet |

A sheet spans both ledgers, in the order of the postings. With sheets for each ledger, a partner that is absent from one would have had all its postings of the other walked.
Sheets do not wait for finality. Each names the newest fact that it relied on, and a reorg or a repair deletes it with that fact.

At first a tally could be used only if its whole sheet had ended within the period. One deposit in the slowest lane would then have had every account's
first and last minutes read run by run. Each tally now has its own first and last time. That was found by reasoning, and its gain was not measured.

| `trestle-lab lookups seed`, SQLite, alternately | Before | After |
| --- | --- | --- |
| 1,200,000 batched transfers | 10.2, 10.1 and 10.4 µs; 146 bytes | 13.2, 13.1 and 13.8 µs; 146 bytes |
| 300,000 single transfers | 29.0, 28.9 and 28.7 µs; 391 bytes | 37.7, 37.8 and 39.3 µs; 394 bytes |
| 20,000,000 batched, once | 14 µs, on another day | 17.2 µs, and 32 in the worst million; 146 bytes |

**Single transfers now miss the 30 µs,** as they already missed the 250 bytes. Tallying reads each one's two rows again. PostgreSQL took 28.6 µs of the
replica's process over 6,600,000, in one run. The times of the statements are [below](#speed). On cores with a load of over 300, the
sender's took 0.18 s by the API and 0.9 s by the command.

Sheets are made in order, so one undelivered transfer holds up all later ones. Leaving it out of its sheet would need a second kind of sheet that is made again.
That was not built, and is a stated limit.

## Stages

| Option | Verdict |
| --- | --- |
| Store each transfer's stage | A stage changes with every block and signature, and depends on both ledgers |
| Post a rare outcome when its delivery is indexed | The posting must point to the entry, whose ledger may not be indexed yet |
| **Describe the transfers in the few places where a stage can be** | A waiting stage lies after a lane's cursor. A rare ending lies after the last sheet, or has a posting that its sheet made |

A transfer that is simply credited gets no new posting, so the filters themselves cost nothing. A page stops after about a thousand runs, and may then be empty and have a `next`.

One guess was wrong: that nothing in a sheet can be unfinished. A refund that is delivered before its source is confirmed is tallied, and its deposit is still `refunding`.
A test that compares every filter with a scan, through a random history, found 27 of 49 such deposits listed.

## Balances

| Option | Verdict |
| --- | --- |
| Index the tokens' `Transfer` events | The dollar's traffic is not the bridge's, and has no chunks to bound a block by |
| Read the account's events for each request | A day of Brindle is 88 queries at 2,000 blocks each, which anyone could make the replica's nodes serve |
| **The API reads four balances, and the command reads the events from the user's own nodes** | The API's `outside` is then a subtraction, and says so. With pruned nodes it has no old balances, and says that |

The check compares what was sent and what was received separately, since two errors can cancel in a balance. It is tied to the statement's `as_of`, so a reorg of that block fails it.
With a reorg of each ledger every 5 s, that happened to 4 checks of 30.

Two runs had a gateway, instant payments, refused and blocked recipients, such reorgs, and every fault of the API's replicas. In them, 56 statements equalled a separate script's sums of the
tokens' events, and none differed. For 30 of them the nodes kept only 64 states.

## Fees

No event has a transfer's fee, and old state is pruned, so the index follows `TermsSet` and `HandedOver` and checks the result against each state that it reads.
A fee in each run would have needed a ninth flag, and every run rewritten. A migrated index does not read old logs again, so its earlier fees are unknown.

## Speed

```sh
go test -C lab ./lookups -run '^$' -bench Books -benchtime 3x -timeout 1h -transfers 20000000
```

| | SQLite, 20,000,000 transfers | PostgreSQL, 6,600,000 |
| --- | --- | --- |
| A sender's statement, by the API and by the command | 32 and 84 ms, for 3,316,000 transfers | 26 and 70 ms, for 1,083,000 |
| A recipient's, whose transfers lie among others' | 30 and 63 ms, for 497,000 | 40 and 71 ms, for 162,000 |
| Finding that none is `owed`, and that none is late | 13 and 1 ms | 162 and 2 ms |
| An export | 61,000 rows a second | 19,000 |
| The p99 of one client's look-ups, alone and beside an export | 5.5 and 5.5 ms | 21 and 20 ms |

Each is from three repeats on an idle replica, with the index in tmpfs. The two benchmarks shared ten cores of a virtual AMD EPYC with others like them.

All exports together use at most half a core, and a quarter while look-ups are being read. Two statements or searches run at a time, and one for each client.

A replica tallies transfers in the order in which they were sent, once they have ended. While one transfer stays undelivered, later ones are read one by one.
A search by stage then takes more pages, and a statement gets a 422 if the account has too many of them: about 60,000 that were sent singly, or several million in its own batches.
