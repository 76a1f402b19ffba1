Status: fixed
Test: go test -C lab ./ledger/... -count 1 -run '^(TestValidatorThatWaitsForItsDiskAnswersOnlyItsOwnTermsHeartbeats|TestCommandIsRepeatedIfTheLeaderChangesUnderIt)$'

# A busy machine deposed a healthy leader, and failed its command

**How it showed.** `TestRaftLogStaysShortAndWipedNodesReplayEverything` failed once on an overloaded machine, when a halt got
`leadership lost while committing log` with no fault.
The failover scenario, on cores of its own but a shared disk, also saw a leader step down twice while the ledger was nearly idle.

**Cause.** The test's logs were lost, so there are two candidates. Since [ledgers-1](ledgers-1.md), heartbeats waited
behind the receiver's fsync, and a leader steps down after 500 ms without an answer. Or the processes got no CPU for as long.
Either way, the control client took a change of leader for a failure.

**Fix.** While Raft's main loop is busy, the transport answers a heartbeat of the current term itself, which changes no state. And
the client repeats a command that the leader could not confirm; a reorg always has an idempotency key.

**Test.** Both failed before the fix.

**Cost.** None.

**Tried against it.** A second reading found, by reading, that none of ledgers-1 returns: the answer changes no state, counts
towards no commit, and is given only in a term that the validator has not left. Its tests passed under `-race` on a busy machine.
