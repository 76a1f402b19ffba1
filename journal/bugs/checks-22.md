Status: fixed
Test: go test ./cmd/trestle -count 1 -run '^TestAStatementIsAskedForAgainOnlyWhileTheNodeRateHidesABalance$'

# `trestle statement` prints no balances when it is run several times in a row

**Found by** repeating the end-to-end tests, after CI had failed in `lab/e2e` with the test's name cut from its output. `TestStatementsEqualTheTokensEvents` failed in 12 of 48 runs by itself,
and in one of the first four runs of the package. That it was CI's failure is likely, and not shown.

**How it showed.** The tenth statement in about a second said `unknown  This replica's node_rate is spent. Ask again in a second.`, and exited 0.

**Cause.** The test's statements cost about as much as one client's burst of `node_rate`, so the result depended on how fast they followed each other.
The command printed the replica's request to ask again, and did not follow it. A script that loops over accounts meets the same.

**Fix.** The command asks again each second, up to ten times, while that is why a balance is missing. The end-to-end test is unchanged, and then passed 72 of 72 runs.
A failed run of the tiers now ends with the names of the tests that failed.

**Cost.** Such a statement comes a second or more later.
