Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestNodesThatAreFarBehindHaveNoSayOnPrices$'

# Two stuck nodes hide a dear crowd from the coordinator

**Found by** an independent test of the fixes of coordinator-79 and coordinator-91, which caused it.

**How it showed.** With two of three Ashgrove nodes stuck and a crowd at 160 gwei, a release waited 55 s.

**Cause.** A node vouched for the tip of its newest block, however old.

**Fix.** A node that is two blocks behind has no say on any price.

**Test.** Stale prices must not count, whether lower or higher. On real processes, the case that showed it now waits 19 s.

**Cost.** None beyond the limit of [coordinator-91](coordinator-91.md).
