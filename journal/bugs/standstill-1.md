Status: fixed
Test: go test ./internal/services/gateway ./internal/services/gateway/dispatch ./internal/plumbing/daemon -run 'TestARouteThatCannotSendIsNotReady|TestASponsorWithoutGasMovesNoLease|TestARoutesTroubleTakesNoReplicaOutOfService|TestAPaymentThatStandsStillHasAReason'

# A queue that stood still either took every replica out of service, or did not show

**Found by** an independent tester: a sponsor's key without gas, and one order, failed `/readyz` at all replicas and kept the lease moving.
In [full-1](full-1.md), by contrast, `/readyz` said `ready` while a queue stood still for 25 minutes.

**Cause.** Readiness knew only one cause of a standstill, `cannot_send`, and took it for a fault of the replica. So did the lease.

**Fix.** A queue stands still if its first payment has waited for a minute, if a batch has been in no block for a minute, or if it cannot send for 20 s.
That fails `/readyz/ROUTE`, fires `GatewayQueueStuck`, and gives each waiting payment a reason. `/readyz` stays as it is, since no other replica would do better.
A lack of gas has a message of its own, and the leader keeps its lease.

**Cost.** Whoever relied on `/readyz` to learn that nothing is sent must use `/readyz/ROUTE` or the alert.
