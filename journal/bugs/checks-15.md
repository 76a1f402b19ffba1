Status: fixed
Test: .ci/run

# CI overloaded the machine, and 15 tests failed

**Found by** CI, at b5bce9ae.

**How it showed.** Thirteen tests of the stand-in ledger waited a minute for a leader, the browser's test ran for its whole six minutes, and a test of the quorum failed ([rpc-66](rpc-66.md)).

**Cause.** Eight tiers ran at once. Each started a package for every core, and in each package a test for every core. The load average of the last 15 minutes was still 91 after five nearly idle ones.
The machine's host also took up to 60% of its cores in the hours that followed; that was not measured during the run.

**Fix.** [run-tiers](../../scripts/run-tiers) runs two tiers that keep real time at once, each with a bounded number of packages and tests, and two that only compute beside them, at the lowest priority.
No test's own limit changed. `go test` now waits an hour for a package, and the race detector plays one of the monitor's tests for one second of a block, and not for all twelve.
