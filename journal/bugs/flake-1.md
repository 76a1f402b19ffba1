Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestACancellationShowsOnlyOnceItsLinkIsAsDeepAsItsAmountWaits

# A test of cancellations fails about once in a hundred runs on a busy core

**How it shows.** "1000 dollars are cancelled at a depth of 2". It failed in 4 of 300 runs with `GOMAXPROCS=8` on one core, and in none of 150 on eight.

**Cause.** The test. It measures the depth of the ledger's last link, and cancelled in the very instant of the replica's start. That start asks for a link too, and if it came second, the last link was a block newer than the cancellation's.
This is by reading, and by the fix's effect. A first guess was that two ages were equal on the test's clock, but forcing that changed nothing.

**Fix.** The test lets the start's link pass before it cancels. Its assertion is the same, and it passed 600 of 600 runs under the same stress.
