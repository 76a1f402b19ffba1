Status: fixed
Test: go test ./internal/services/coordinator -run TestFinalTransfersThatNobodySignsAreReported

# While all signers abstain and a final deposit waits, the coordinator says that it is ready

**Found by** an independent test of the fix of [deliver-7](deliver-7.md).

**Cause.** A feed that answered counted as working, whether or not it signed.

**Fix.** The coordinator already counted the final entries for a metric. If some have had no quorum for 30 s, its log and `/readyz` now say so, whatever the feeds claim.
