Status: open
Test: go test ./internal/audit -count 1 -run '^TestAPastLossIsListedIfTheNodeHidesItsRefillToo$'

# `audit --full` misses a past loss if the logs of both the loss and its refill are missing

**How it showed.** The dollar's issuer took 1,000,000 from the Vault, and somebody paid it back. With a node that left out both logs, the
history listed nothing. Blocks that are `unread` hide the same. The verdict is right, since it is of the present, and no plan is affected.

**Cause.** No hash or count covers the token's logs, and the two cancel in the balance.

**Fix.** None on the nodes that the audit supports. It would take the balance at every block from an archive node, or every receipt of the
ledger. Compare the histories from two providers.

**Test.** It is expected to fail.

**Tried against it.** Working the balance back ([recovery-7](bug-recovery-7.md)) shows the loss if only its own log is missing.
