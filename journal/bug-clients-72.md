Status: open
Test: go test ./client -count 1 -run '^TestALedgerThatStampsAheadHidesNoLag$'

# A ledger that stamps its blocks ahead hides as much lag

**How it shows.** It breaks K15. In a second reading of [outside-19](bug-outside-19.md), with the client's rule alone. Brindle stamps each block 2 s ahead, and the nodes get it 2.7 s late.
A block from before a transfer then proves it absent. By reading, the SDK, the audit, the admin and the API have the same limit.

**Cause.** Only its stamp shows that a block was made after the question. In their headers, these nodes look like current nodes of a ledger whose clock is right.

**Fix.** None was tried. A margin would delay every answer and only move the limit. A fix needs another witness, such as the signers' heights.

**Test.** That case, as an expected failure.
