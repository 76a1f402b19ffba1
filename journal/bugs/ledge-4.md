Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderThatScreeningKeepsWaitingEndsAtItsDeadline

# An order that screening held never ended

**Found by** reading the screening, and shown by this test. Long after its `valid_before` it was still `queued`, even if somebody else had had it paid.

**Cause.** Only an order that the hook had allowed or denied was compared with the ledger.

**Fix.** A hold ends at the order's deadline. From then on the hook is not asked, and the order is never sent. It succeeds or fails as the ledger shows.

**Test.** It fails without the fix.

**Cost.** None.
