# Review of statements, filters and exports

Someone who had not written [them](statements.md) read the index's sums, the lists, the exports and the commands for false or short answers.
The first four findings have a test that failed before the fix.

| Found | Cause | Now |
| --- | --- | --- |
| One invented change of fees stopped the indexer for good, even with honest nodes | The search for the last sound block compared only totals, so it kept the false block | It compares the fees and the end in service too. Where the state is pruned, it goes back past the blocks whose fees are in dispute |
| An export that was cut off looked whole over HTTP/1.0, which nginx 1.22 uses unless told otherwise | Without chunks, closing the connection is how every reply ends | A 505 that names nginx's setting |
| No statement became final where finality lags by over 4,096 blocks | Only the recent summaries were searched for a final block | Stored blocks are searched too. An idle ledger has none, which is a stated limit |
| The export of an unknown transaction was a file with no rows | An empty page was not told from none | A 404 with `as_of` |
| After a takeover, a migrated index left out earlier payments of version 1's debts, and said that they show | Schema 16 did not store their amounts | The statement says so, until the index is rebuilt |
| `make version1` failed, so the takeover could not be tested | Its payer is built in version 1's tree, and an import had been renamed with today's packages | The import is version 1's again |

Taking the state's fees at a mismatch would also have ended the stall, but would have kept false fees on the transfers between.
A last line that marks a whole export would have worked over HTTP/1.0, but no spreadsheet checks for one.

Reading found nothing wrong in the tallies after a reorg, a repair or pruning, in the bookmarks of filtered pages, or in the bounds of a day.
A sheet is one transaction, so a crash or a full disk leaves none of it. That was read, and not tried.

## Replaced tests

`TestRunsGiveBackEveryFieldOfEveryEntry` still compares every stored field, and now checks the row's key too. It is as strict.
