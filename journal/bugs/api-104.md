Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestReadingADebtCostsNoMoreAfterOthersAreCorrected$'

# After a restoration, a page of a creditor with many struck payouts times out

**How it showed.** In a second reading of [api-88](api-88.md), whose fix caused it. A creditor has 2,000 parked burns and 1,000 struck payouts, and a repair restores one, which follows only a wrong strike.
On a busy machine a page of 100 took the index from 4 s to over 10 s, on either database, and the API allows 8 s. One payout took 0.03 to 0.2 s, or up to 1.3 s if the struck ones were equal forgeries.
By reading, anyone can then tie up database connections by asking for such pages. Indexing takes as long as before.

**Cause.** `mayBeRestoredAmiss` examines all of the creditor's struck payouts again for each payout on the page. For each, `suspect` reads every equal entry that was rewound.

**Fix.** That part of the answer depends only on the creditor, so a snapshot keeps it, as it does for `isUndecided`. A page now examines the struck payouts once for each creditor.
A single look-up costs what it did, and each payout on a page still reads its creditor's payments and repairs.

**Test.** It counts the allocations of 40 look-ups before and after a restoration. Without the fix they grow 22 times, and with it less than twice.
`TestASnapshotKeepsEachCreditorsDoubtApartFromOthersAndFromEvents` reads two creditors in one snapshot, in both orders and on both databases. It fails if they share an answer.

**Cost.** None.

**Tried against it.** A second reading found nothing wrong, and saw the test fail without the fix. In 25 random histories of burns, strikes by hand, forgeries and repairs for two creditors, each payout read the same
in a snapshot of its own as in a shared one, in any order. Of 161 answers that were kept, 17 were doubts. With 2,000 parked burns, 1,000 struck and one restored, 100 look-ups in one snapshot took 0.11 s.
All that was on SQLite, without refunds or reorgs. By reading, a snapshot is one transaction, so its answer cannot go out of date, and an error is not kept.
A further reading, which ran no new case, found that the kept answer depends on nothing but the creditor's debts, and that events never ask for it.

**Since the permanent contracts.** A look-up reads only its own payout's settlements ([the index on those contracts](../index-by-ranges.md)).
