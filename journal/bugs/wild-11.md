Status: fixed
Test: go test ./internal/plumbing/database ./cmd/trestle -run 'TestABurstsConnectionsAreGivenBack|UnlessItAsksForOneDisk'

# Nine replicas used up the database's connections, and kept them

**Found by** an independent tester of 0.4.0.

**How it showed.** Under a burst at eleven replicas, 3% to 6% of the requests failed. After 20 s of quiet they still held 96 of 100 connections, and another replica could not start.

**Cause.** A replica kept up to 20 connections for ever, and the file that `trestle init gateway` writes left `max_connections` at 100.

**Fix.** A connection closes after 10 s without use. The file sets 500, and the manual gives the count for a replica.

**Cost.** The first burst after a quiet time opens connections again, and prepares its statements on them.
