Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestABasisThatComesTrueAgainHasNoPayoutRepeated$'

# After a reorg past two repairs, an honest payout was called unbacked and paid again

**How it showed.** In another of the histories of [recovery-57](recovery-57.md). A too-deep reorg of Brindle dropped a paid burn, and after the repair one of Ashgrove undid the payout and
the Vault's repairs. After one more repair an equal burn was sent and paid. The audit accused that payout, and its plan paid the burn again.

**Cause.** The new payout gave the cursor the epoch and the hash that the Minter's old repair had stated, so it was taken for the one that had been written off.

**Fix.** A basis is ignored if a later one, which both ends have executed, saw fewer deliveries.

**Test.** That case. Without the fix the recipient got 20 for a burn of 10.

**Cost.** None.

**Tried against it.** 6,000 random histories as in `TestACreditorIsPaidInFullWhateverCameBetween`, and the other random tests of internal/tools/repair with `-histories 250`.
A second reading found [recovery-64](recovery-64.md).
