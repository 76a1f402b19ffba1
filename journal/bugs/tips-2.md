Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestNodesThatAreFarBehindHaveNoSayOnPrices$'

# Two lagging Brindle nodes make mints late behind a crowd

**Found by** an independent test of the fixes of coordinator-79 and coordinator-91, which caused it.

**How it showed.** With a lag of 60 s and a crowd at 20 gwei, a mint waited 47 s, and then tipped 500 gwei.

**Cause and fix.** Those of [tips-1](tips-1.md).

**Test.** On real processes, the case that showed it now waits 9 s, and tips 30 gwei.
