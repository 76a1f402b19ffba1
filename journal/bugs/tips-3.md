Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestNodesThatAreFarBehindHaveNoSayOnPrices$'

# Two stuck nodes keep suggesting an old tip

**Found by** an independent test of the fixes of coordinator-79 and coordinator-91, which caused it.

**How it showed.** Two Brindle nodes stuck while the going tip was 100 gwei. After it fell to 1, mints went on tipping 100.

**Cause and fix.** Those of [tips-1](tips-1.md).

**Test.** The case that showed it was played with 530cbd75 and this build in turn. Both tip 100 for their first few mints, so the script as written fails on whichever runs first. Both then settle at 1.
