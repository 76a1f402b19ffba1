Status: open
Test: go test ./internal/engine/sending -run TestATextThatIsSignedForOneRoute

# One reference can pay on two routes

Each route has its own `References` and `Rows`, so only the client compares routes ([client-engine.md](../client-engine.md)). It cannot see a signed order that is yet to be submitted, a burn that is in no block, or another program that sends at the same moment.
It does not compare numbered references. A payroll that is run again with another `route` and another payer, on a machine with no record, is paid again. The test has the signed order, and the other cases have none.

**Way out.** Cancel the reference on the first route before paying on another.

**Not tried.** A sponsor could check the other routes before it submits. That would not stop a stranger who has the order.
