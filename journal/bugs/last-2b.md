Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestSlowReadsOfAHeadRaiseAnAlert$'

# A monitor whose reads of a head took 5 to 10 s raised no alert

**Found by** an independent reading of the fix of [watch-3](watch-3.md). The test showed no alert at 6 s or 9 s a read, although a pause would be as late.

**Cause.** `falling_behind` timed the steps, which no longer wait for a slow read. `blind` needs 10 s without a read that ends.

**Fix.** A read that took over 5 s raises `falling_behind` for its ledger.

**Cost.** None.
