Status: fixed
Test: go test ./internal/services/coordinator -run TestALyingNodeDoesNotStopDeliveriesToALedgerThatMakesNoEmptyBlocks

# On a ledger without empty blocks, one lying node of three stops the coordinator

**Found by** an independent test of the coordinator on anvil. One node named a head 100 blocks too high, and nothing was minted for 120 s.

**Cause.** A coordinator follows one node that is ahead while the others' head is overdue, so that one current node is enough. On an idle ledger that head is always overdue.

**Fix.** Nothing that can be read tells an idle majority from a stuck one, but a transaction does. When the overtaken head has stood for 15 s, the coordinator sends an empty transaction with the
majority's nonce and fees. An idle ledger makes a block for it, and the majority then outvotes the liar. Believing the majority in turns was rejected, because a coordinator with two stuck nodes would lose those turns.

**Cost.** While the lie lasts, an empty transaction about every 30 s, and up to 15 s for a transfer.
