Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestRepeatsOfLostPaymentsCountAgainstNoDailyLimit

# After a recovery, repeats of earlier days' payments used up today's limit

**Found by** an independent test of the recovery. The first new payment got 403.

**Cause.** A repeat of a lost payment passed the limit, but was added to the day's sum.

**Fix.** It is not added. A lost request that left no tag or note is a new payment, and counts.

**Test.** It fails without the fix. The original case now passes.

**Cost.** The limit is looser on the day of a loss, as the runbook says.
