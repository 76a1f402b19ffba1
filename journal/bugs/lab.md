Status: fixed
Test: go test -C lab ./network ./load ./supervisor -count 1 -run '^(TestAScenarioPlaysPeakWithTheCoordinatorsDefaultLimits|TestAScenarioLetsReorgsDropTheAdminsTransactions|TestNeverResendsWhatWasAccepted|TestPanicOrRaceWhileStoppingIsACrash)$'

# The lab hid four kinds of bug

**How it showed.** Bugs that reviews found by other means, in runs that the lab passed: stalls under the coordinator's default limits,
[recovery-8](recovery-8.md), [F4](F4.md) and [ledgers-1](ledgers-1.md).

**Cause.** Coordinators got ten times the default gas. Reorgs never dropped the admin's transactions. The load sent again whatever had missed two
blocks. A process's exit code was not read once the network was stopping.

**Fix.** `default-limits.toml` is peak with the default limits, and every story of `lab/outside` now has them too. A ledger's `drop_admin` lets
reorgs drop the admin's and the guardian's transactions, and `dropped-admin.toml` and the story `relapse` use it. The load never sends again what a node has
accepted, so a lost transaction fails the run. The supervisor stops a process at its first race report, and counts that or a panic as a crash, also while stopping.
No earlier scenario's file has changed.

**Test.** One for each. With the old load, `TestNeverResendsWhatWasAccepted` saw the second transaction sent again. The first two tests need the
new scenarios, so they cannot run without them.

**Cost.** A ledger that loses a transaction now holds up that sender's later ones, until the run's `drain` is over.

**Tried against it.** `dropped-admin.toml` passed, with the rotation made again after a reorg. The load's own tests passed three times under the race
detector, and so did the six scenarios on which chaos once failed, and eight seeds.
A second reading read the change to the load, and ran the four tests. Every story of `lab/outside` was then played with the default limits, and lost no accepted transaction.
