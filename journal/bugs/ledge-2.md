Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestEndsOutliveLossesBetweenWhichNoReplicaRuns

# A payment that `recover --cancel` had cancelled was paid if the database was lost again at once

**Found by** reading the fix of [dock-3](dock-3.md), and shown by this test. The command said "Cancelled", the database was lost before a replica had run, and the repeated request was paid.

**Cause.** Only a replica logged notes.

**Fix.** The command logs them in a new cut on Brindle, and reports the cancellations once that is final.

**Test.** It fails without the fix.

**Cost.** One more final transaction for each 1,000 cancellations. The first replica logs their notes once more, at about 840 gas each.
