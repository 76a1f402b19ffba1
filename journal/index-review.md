# A review of the index's new storage

## The check against the old storage

The old package and the new one followed the same random histories on the real contracts: batches, refunds, debts, reorgs with returning transactions, restarts,
and last a forgery and its repair. Three seeds ran on each database, and about 10,700 pages, transfers and stretches of events were all equal.
`TestListsAgreeWithAScanThroughARandomHistory` keeps the generator, with pruning, and compares lists with a scan of the tables.

Nothing is indexed later than its commit, so a restart has nothing to finish. A posting is checked against its run, so keys that collide change no answer.

## What was wrong

| Fault | Fix |
| --- | --- |
| Once anything was pruned, the page of a pending or failed transaction had `pruned_before`, and the SDK's `wait` gives up on that | Such a transaction has nothing to prune, so its page lacks the field |
| Pruning deleted the payment that took an orphan's place, and the orphan silently lost its `paid_by` | That payment stays |
| A stream could wait for its turn while the database went back and caught up. It then went on from a block that the index might never have seen, and would miss its reorg | A loss ends every stream, and empties the fan-out |
| An orphan and its replacement can share a posting. If the twin fell alone on a segment's last page, the commit broke the primary key | A new segment has no duplicates |

## The replaced tests

They are as strict as before. The test of a full disk counts the same entries, the plans' test still covers every statement, and the tests of fairness keep
their assertions. [index-storage.md](index-storage.md) has the work on speed.
