Status: fixed
Test: go test ./internal/services/gateway/recovery -run 'TestRepeatsOfLostPaymentsCountAgainstNoDailyLimit|TestDailyLimitsAreClosed'

# After a recovery, repeats of earlier days' payments used up today's limit

**Found by** an independent test of the recovery. The first new payment got 403.

**Cause.** A repeat of a lost payment passed the limit, but was added to the day's sum.

**Fix.** It is not added. That left the limit looser on the day of a loss, since no ledger says which API key made a lost payment. So a recovery now closes every daily limit until midnight UTC.
A new payment gets 503, which leaves its key free, and a repeat passes.

**Test.** Each fails without its part of the fix.

**Cost.** A key that has limits waits for up to a day, unless the operator gives `--open-limits`.
