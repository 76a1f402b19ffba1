Status: open
Test: go test ./internal/index -count 1 -run '^TestARestorationDoesNotMakeEachLookUpReadEveryStruckPayout$'

# After a restoration, a page of a creditor with many struck payouts times out

**How it shows.** In a second reading of [api-88](bug-api-88.md), whose fix caused it. A creditor has 2,000 parked burns and 1,000 struck payouts, and a repair restores one, which follows only a wrong strike.
On a busy machine a page of 100 took the index from 4 s to over 10 s, on either database, and the API allows 8 s. One payout took 0.03 to 0.2 s, or up to 1.3 s if the struck ones were equal forgeries.
By reading, anyone can then tie up database connections by asking for such pages. Indexing takes as long as before.

**Cause.** `mayBeRestoredAmiss` examines all of the creditor's struck payouts again for each payout on the page. For each, `suspect` reads every equal entry that was rewound.

**Fix.** None was tried. The answer depends only on the creditor, so a snapshot could keep it, as it does for `isUndecided`. The fix of api-88 stays, since it ended a wrong answer.

**Test.** It counts the allocations of 40 look-ups before and after a restoration, as an expected failure. They grow 23 times.
