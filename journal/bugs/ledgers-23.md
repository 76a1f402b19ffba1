Status: fixed
Test: go test -C lab ./ledger/consensus -count 1 -run '^(TestElectionsEndThoughTheirWritesOutlastTheTimeout|TestValidatorsWithSlowDisksElectALeader)$'

# On slow disks no election ever ended

**How it showed.** `TestValidatorsWithSlowDisksElectALeader` failed in CI on an overloaded machine: no election ended within a minute.
It adds 280 ms to each synced write, on top of what the real disk takes. That run kept no logs, so the cause was found by reproducing the symptom.

**Cause.** An election takes three or four synced writes in a row, and a candidate started again after 1 to 2 s however long they took.
The earlier fix had only moved that threshold.

**Fix.** A candidate's timeout is three times the slowest answer to its requests for votes, and at least the second that it was. It goes back to
that second once there is a leader (`patience.go`). Requests that get no answer do not count, so a dead or frozen validator does not lengthen it.

**Test.** The old test and its limit are unchanged. The new one adds 700 ms to a write. These are the times to a first leader, in twelve runs each:

| Added to a write | Before | After |
| --- | --- | --- |
| 280 ms | 1 to 3 s | 1 to 3 s |
| 500 ms | 2 to 42 s | 2 to 6 s |
| 600 ms | 4 s to over a minute | 4 to 11 s |
| 700 ms | none in a minute | 5 to 11 s |
| 1.4 s | none in a minute | 12 to 21 s |

**Cost.** After an answer that took over a third of a second, a lost round takes longer, and 18 s at most.

**Tried against it.** The runs above, on a busy machine. By reading, a voter must still make its two writes within the 3 s after which
any request is given up, so one that needs 1.5 s for a write counts as down.
A second reading ran the tests under `-race`, and read the change against Raft's code: the new timeout is valid, takes effect at the next round, and resets no follower's timer.
A validator that is frozen during a vote and answers within 3 s does lengthen the next round, which matters only if that round is lost too.
