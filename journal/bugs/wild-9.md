Status: open
Test: go test -C lab -tags known ./known -run TestAHaltedLedgerLeavesTheServicesTheirPods

# A halted ledger takes all pods away from the API's and the gateway's Services

**Found by** an independent tester of 0.4.0.

**How it shows.** Asked directly, both still answer, and the API could explain the delay.

**Cause.** The charts probe `/readyz`, which depends on the ledgers.

**The fix to try,** which has not been attempted yet. Probe what is the pod's own: its database, and an index that has caught up with its nodes.
