Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestASettlementThatIsKilledHalfWayAllowsNoOtherDecision

# Two settlements of one payment could pay it twice

**Found by** the review of 0.4.0, and reproduced by the test. `settle ID unpaid` was killed after it had stored the payment that makes the old one good. `settle ID succeeded` was then accepted.

**Cause.** The new payment was committed before the decision, and the old one showed no sign of it.

**Fix.** The decision is committed first. The payment stays in doubt and takes only `unpaid` until the new payment is stored, or its key is refused. That costs a third commit. One commit for both would need a second way to accept payments, since `Accept` takes no lock.
