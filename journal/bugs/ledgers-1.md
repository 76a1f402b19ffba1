Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^(TestDeposedLeaderCommitsNothingThatTheOthersDidNot|TestHeartbeatDoesNotTakeTheTermBackAfterAVote|TestHeartbeatDoesNotOutliveRun|TestValidatorClosesCleanlyAmongHeartbeats|TestNewTermOnAFullDiskStopsTheValidatorWithTheReason)$'

# Raft's heartbeats bypassed its main loop

**How it showed.** In four ways. A deposed leader committed a block that nobody had agreed to. A validator's term went back after
a vote. A closing validator panicked with `failed to save current term: database not open`. And a new term on a full disk panicked
through the same frames. CI met the third: with the fix taken out, the unchanged tests of `lab/ledger/consensus` panicked with
that message and stack once in 400 runs under `-race` on two cores. `TestValidatorsWithSlowDisksElectALeader` closes three
validators while heartbeats are in flight, and no test there broke a disk.

**Cause.** hashicorp/raft handles a heartbeat on the connection's goroutine, which changes the term with no lock and which
`Shutdown` does not wait for (its issues 695 and 717). It also panics if a term cannot be saved.

**Fix.** The transport declines that fast path. And any failed write of a term, a vote or an entry ends `Run` with the reason
(`failstop.go`). Before, a validator that could not save entries stayed up on an old head.

**Test.** One real validator, with the other two played over TCP. Each test failed with its fix taken out, except
`TestValidatorClosesCleanlyAmongHeartbeats`, which depends on chance.

**Cost.** Heartbeats waited behind the receiver's fsync, until [ledgers-18](ledgers-18.md). A validator
with a full disk now exits.

**Tried against it.** The package passed 300 runs of 300 under `-race`, ten at a time on four cores.
A second reading checked that the heartbeats which the transport now answers itself write nothing, and that `Run` leaves none that
could reach the disk. Its tests passed under `-race` on a busy machine.
