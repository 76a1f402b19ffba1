Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestALeaderThatAloneCannotScreenOrSendGivesWay

# A leader that alone could not screen or send kept the lease

**Found by** an independent test of the gateway. With only the leader's hook, KMS or node broken, the healthy replica sent nothing.

**Cause.** Only a ledger that could not be read ended a term.

**Fix.** After 10 s with its hook down or its sending stalled, a leader on PostgreSQL gives the others a head start.

**Test.** It fails without the fix.

**Cost.** If all replicas have the fault, each ends a term once a minute, and all routes wait for up to about 2 s. After each, `/readyz` passes until the new leader finds that it is stalled too.

The case that first showed it has not been run again.
