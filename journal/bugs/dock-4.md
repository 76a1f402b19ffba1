Status: fixed
Test: go test ./internal/services/gateway/store -run TestLostRequestsWithOneReferenceComeBackInAnyOrder

# After a recovery, two lost requests with one reference refused each other

**Found by** an independent test of the notes of [depot-2](depot-2.md). A payment was cancelled, and its `ledger_reference` was paid under another key. Sent again in one batch, or in reverse, one got 409.

**Cause.** References were checked before the noted ends were applied.

**Fix.** A noted end is applied before the next request is checked. A repeat of a noted request is not refused for its reference, unless it could send the very order that another key has taken since.

**Test.** It fails without the fix. The original case now passes, in both orders.

**Cost.** Each repeat of a lost end takes its own statements.
