Status: fixed
Test: go test ./internal/services/gateway -count 1 -run 'OneReplicaAtATime|CannotSendIsNotReady'

# A frozen replica on SQLite stopped the other, which said `ready`

**How it showed.** An independent test of the gateway froze one of two replicas on one file. The other took 0 of 13 payments in 60 s.

**Cause.** Nothing can take SQLite's write lock back, and readiness tested only a read.

**Fix.** A second replica refuses to start. If any other process holds the lock, failed writes and the lack of a leader end readiness ([run-4](run-4.md)).

**Test.** The tests cover code that did not exist.

**Why the original case stops.** It waits for a second replica on the same file to take a payment, and is written to give no verdict if none starts. The manual of 530cbd75 already said that SQLite serves one replica.
A second that writes to the file can be frozen while it holds the lock, so the refusal is the fix. Two copies, each with one change and the same verdict, pass:

- One also accepts a second replica that exits with "another gateway is using". The first then took 60 of 60 payments.
- One uses PostgreSQL, where two replicas are promised. After 30 freezes, the other took 59 of 59.

**Cost.** Two replicas need PostgreSQL, as the manual already said.
