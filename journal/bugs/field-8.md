Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'WhateverTheClockHasShown|OnceItIsRightAgain|AWrongClockStored'

# A clock that was ahead for five seconds stayed ahead in the database

**Found by** an independent test, which put PostgreSQL's clock 30 days ahead for one payment. The daily limit then never started again, and later payments were dated 30 days ahead and missing from today's list.

**Cause.** The store kept the highest time that it had seen, in more places than those two.

| Place | What went wrong | Fix |
| --- | --- | --- |
| The day of the limits | It never went back | Each day has its own sums, and the last week's are kept, so a return to a day resets nothing either |
| A payment's time | It was never before the last one's | A step back of over a second begins an *era*. Pages add their era's offset, so their index still rises, and a list searches each era |
| Events' numbers | After a restore they were lower than a reader's last, which then missed events | They follow the earlier of the database's and the ledgers' time |
| When a deferred payment is due | It waited out the jump | Pruning brings every stored time that is ahead of all three clocks back to the present |
| The ages of events, pages, batches and books | 64 rows of events from the future stopped the pruning of all later ones | The same |

**What was tried first, on paper.** One clock, bounded by the ledgers', would have needed none of that. But a halted ledger would then stop the day, and the original case lets days pass on the database's clock alone.

**Test.** Each of the three fails without its fix. The original case passes.

**The rest** is [clock-1](clock-1.md), for a payment that comes while the clock is wrong.
