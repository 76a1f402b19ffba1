Status: open
Test: go test -C lab -tags known ./known -run TestAStatementHasOnlyTheBridgeFeesThatWerePaid

# A statement books bridge fees that the contract gave back

**Found by** an independent tester of 0.4.0.

**How it shows.** With one order passed over, `fees_wei` is 520,000 gwei where 20,000 was paid, and another partner is charged all of it.

**Cause.** `statement/nodes.go` books a transaction's value, and the contracts return the fees of the orders that they pass over.

**The fix to try,** which has not been attempted yet. Book what the transaction's entries owe.
