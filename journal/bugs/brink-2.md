Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestABurstIsTakenInBySteps|TestACallerSeesAllThatWasAcknowledged|TestALongLogIsFoldedBySteps'

# After one burst of large batches, the gateway never sent or accepted again

An independent tester found it in the review of 0.4.0. One API key posted 75,000 payments with 2 kB of metadata each to four replicas. Nothing moved afterwards, with no load, and a restart did not help.

**Cause.** Every write under a route's lock first took in all pending arrivals, whatever their size. Once that needed over 2 s, a waiting replica ended the holder's session as frozen and began the same work, so none of it was kept.
Each replica also read all of them four times a second for its backlog, and a fold of the index took 256 rows of any size.

**Fix.** `backpressure.go` has one bound for all three: a step takes rows until it has 512 kB or 256 of them, and commits.
A leader's write goes on after one step, so its lease and its batches never wait for a burst. Any other write repeats steps until it has all that was acknowledged before it.
New payments get 429 `queue_full` while the arrivals and the unfolded log together have over 4 MB. That count is the database's, and replaces each replica's count of its own payments.

**Cost.** In three alternating runs of `BenchmarkLoad/postgres-3000` on a busy machine, the server took 212, 223 and 209 µs for a payment, against 198, 205 and 199 under 0.4.0. The p99 was 194, 64 and 72 ms, against 75, 62 and 87.
Those include the release's other changes to the store. A write and an acceptance each have one more statement, in a round trip that they made already. One arrival is never split, so a step can have a whole commit of up to 1,999 payments.
