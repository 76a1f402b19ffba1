Status: fixed
Test: go test ./internal/services/coordinator -run TestACoordinatorWithTooFewFeedsIsNotReady

# A coordinator that can reach no signer says that it is ready

**Found by** an independent test of the coordinator. No feed had answered for 120 s, and `/readyz` said 200.

**Cause.** The errors of the feeds' loops went only to the log and a metric.

**Fix.** While fewer feeds work than a quorum takes, `/readyz` answers 503 and names the others. A feed does not work if its last request failed, its reply was rejected, or its signer has halted.
