Status: fixed
Test: go test ./internal/tools/payroll -run TestANewPayerWhoseNodesLag

# Through a node that lagged, a key paid a month that a gateway had just paid

**Found by** an independent test of the fix of [bursar-4](bursar-4.md), from which it came.

**Cause.** A run waited for its nodes, as in [teller-1](teller-1.md), only if it had taken a row from the earlier payer.

**Fix.** Every run with an earlier payer waits before it sends.

**Test.** It fails without the fix.

**Cost.** Those runs start up to a block later.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Nodes that lag do not show that yet, so the run is refused, and the wait is deleted.
