Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestARememberedShortfallStandsUntilACureOfEitherLedger$'

# A remembered shortfall undid the admin's resume

**Found by** reading the fix of [hub-3](hub-3.md).

**How it showed.** While the monitor was down, a cure of Brindle alone ended a shortfall, and the admin resumed. The monitor started before one of its nodes, and paused the other ledger again.

**Cause.** A shortfall rests on both ledgers' books, and its finding recorded only Ashgrove's cures.

**Fix.** It records Brindle's too, and pauses nothing once a head or a resume shows a later one. If the books are still short, that is found anew. A resume without a cure is still undone.

**Cost.** `memory.json` has one more field. A shortfall that 530cbd75 saved lacks it, so after any cure of Brindle it pauses only once both ledgers have been read.
