Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestDebtsAreFollowedAfterTheNodesHavePrunedTheirLogs

# One debt that was older than the nodes' logs stopped all statements

**Found by** an independent test of the gateway. The payment also stayed `owed` after it was paid.

**Cause.** Each look at a payment read the logs of its sending and its delivery again. Statements wait until every open batch has been looked at.

**Fix.** Once a debt is final, the gateway stores those facts, with the debt's place in its creditor's line. Without the logs it goes by them and by the Escrow's state.
A debt that 530cbd75 recorded still needs its logs once, since nothing else has that place.

**Test.** It fails without the fix.

**Cost.** One more table, and one more query for each look at a batch, in the same round trip.

The case that first showed it has not been run again.
