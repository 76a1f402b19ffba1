Status: fixed
Test: go test ./internal/services/coordinator -run TestAStandbyTakesOverOnALedgerThatMakesNoEmptyBlocks

# On a ledger without empty blocks, the standby never takes over from a dead leader

**Found by** an independent test of the coordinator on anvil. Nothing was minted for 120 s after the leader was killed.

**Cause.** A takeover needs a newer block of the destination, and only an active coordinator made an idle ledger produce one.

**Fix.** A standby wakes the ledger too: after 25 s without a block if signed work is overdue, and otherwise `patience` later than its rival would. A first try with 15 s
sent an empty transaction for every missed slot of Ashgrove, which `TestAReorgThatComesWithTheNextBlockCostsOnlyThatBlock` showed.

**Cost.** A stall of over 25 s costs the standby one empty transaction.
