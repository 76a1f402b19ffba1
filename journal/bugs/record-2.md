Status: fixed
Test: go test ./internal/services/coordinator -run TestAStandbyKeepsItsDeadlinesWhenItsNodesDisagree

# A one-block reorg restarts the standby's wait, and releases take 37 s

**Found by** an independent recorded run under faults, with one Ashgrove node and the leader down.

**Cause.** The two honest nodes differed for a moment, which counts as a dispute. The relayer then forgot everything, including the standby's deadlines, and dated the overdue work anew.

**Fix.** A standby keeps its deadlines across that reset. They rest on a quorum's signatures, and a wrong one costs only a race.
