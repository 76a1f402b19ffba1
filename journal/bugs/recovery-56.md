Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneIndexCarriesOnAcrossMoves$'

# After a second move, the API sent a creditor to a retired Vault

**How it showed.** In an attack on [recovery-38](recovery-38.md). The explanation named the first successor, which pays no debt once it has handed over itself.

**Cause.** It named the successor that the old Vault had recorded.

**Fix.** It names the newest Vault that has opened.

**Test.** Two moves in several calls, each with a reorg that undoes the opening, on a running replica and a new one. It failed without the fix.

**Cost.** None.

**Tried against it.** Nothing beyond that test.
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since the permanent contracts.** Debts stay in the Escrow, and one index follows every end ([the index on those contracts](../index-by-ranges.md)).
