Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestALedgerReferenceWhoseLogsAreGoneHoldsUpNoOther

# One reference whose logs are pruned stops all deposits

**Found by** an independent test of the gateway. An unrelated deposit waited as `ledger_unreachable`.

**Cause.** One text that could not be looked up failed the whole plan.

**Fix.** After a failure each text is looked up by itself, and only one of which the nodes cannot tell is deferred.

The test fails without the fix.

**Why the original case stops.** It reaches the look-up through the bug [guard-1](guard-1.md): it waits until the gateway has forgotten a paid key and answers 404, and then repeats that key.
A 404 says that there is no such payment, which is false, and invites a second. So the gateway answers 410, and the case gives no verdict. Its repeat would also be answered from the kept key, and test nothing.
A copy that waits for the 410, and repeats the reference under a new key, has the same fault and verdict. It passes: the unrelated deposit succeeds.
