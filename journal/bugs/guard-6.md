Status: fixed
Test: go test ./internal/services/gateway -count 1 -run 'OneReplicaAtATime|CannotSendIsNotReady'

# A frozen replica on SQLite stopped the other, which said `ready`

**How it showed.** An independent test of the gateway froze one of two replicas on one file. The other took 0 of 13 payments in 60 s.

**Cause.** Nothing can take SQLite's write lock back, and readiness tested only a read.

**Fix.** A second replica refuses to start. If any other process holds the lock, failed writes and the lack of a leader end readiness ([run-4](run-4.md)).

**Test.** The tests cover code that did not exist. The original script now stops with exit 2, as it is written to when the second replica does not start.

**Cost.** Two replicas need PostgreSQL, as the manual already said.
