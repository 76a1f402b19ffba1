Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestATransactionIsSaidToHaveSentNothingOnlyIfThatIsFinalOrCurrent$'

# A transaction was said to have sent nothing, on the word of any view

**How it showed.** By reading. For a transaction that had succeeded without a transfer, `Status` and `Wait` gave `ErrUnknown` at once, however old the nodes' head was.
A smart account's transaction can succeed while its call fails, and carry its deposit on the branch that replaces it. A node that stayed on the old branch denied that deposit.

**Cause.** That denial was exempt from the proof that every other one needs.

**Fix.** It is exempt only once its block has the last lane's confirmations.

**Test.** Nodes with an old head show such a transaction in their newest block, and then in a final one. Without the fix, the first was denied too.

**Cost.** Until its block is final, that answer waits for a new block of each ledger, and needs three signers ([clients-24](clients-24.md)).

**Tried against it.** By reading, the API's 404 for the same transaction already waits for new blocks.
A second reading undid the fix, and the test failed. By reading, on a ledger that idles that answer is "cannot tell" until other transactions make blocks.
