Status: fixed
Test: go test -C lab ./ledger/pool -count 1 -run '^(TestALaterNonceDoesNotKeepOutAnEarlierOne)$'

# The stand-in ledger accepted a runnable transaction, and never included it

**Found by** an independent test of the coordinator, the monitor and the ledgers.

**How it showed.** An account that could pay for one of two transactions sent them to two validators at once. Three of four accepted first ones were in no block 45 blocks later.

**Cause.** The leader held the second, and counted its cost against the first.

**Fix.** Only lower nonces count against a new transaction's funds.

**Test.** It fails without the fix. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** The later transaction may wait for coin.
