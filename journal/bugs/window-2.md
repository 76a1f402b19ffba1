Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestNoLaterNumberEndsAnOrderWhoseRefusalHasLostItsCause

# The gateway pushed a payable order out of its sender's window

**Found by** tracing [window-1](window-1.md). A customer lacked the money for number 1, got it, and signed 2 to 70. Number 1 failed as `number_expired`, although the ledger would have paid it.

**Cause.** An order gave way on the strength of its last refusal, which could be a minute old, or could have been any error that had no code of its own.

**Fix.** Before later numbers pass an order, the gateway judges it again at the very block at which it judges them. It gives way only if the ledger refuses it there. An order in a batch is found in the database too, and not only in the leader's memory.

**Test.** Both cases, in the queue and in a batch, fail without the fix.

**Cost.** One more reading of the sender's funds when a window is about to pass a refused order. Later numbers wait up to a minute for an order that has become payable.
One that passes every trial run and fails only in blocks holds its own sender's window until it expires.
