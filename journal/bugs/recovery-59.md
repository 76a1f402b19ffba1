Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestAnOvertakenRepairDoesNotComeToStandAgain$'

# After a reorg past a repair, a later burn had an old one paid twice

**How it showed.** In one of 6,000 random histories. A repair marked a burn void, a too-deep reorg of Brindle reached past it, and a second repair put that right. Then somebody's
burn of the same amount took the number that had been marked. The audit accused the old payout, and its plan paid that burn again.

**Cause.** A repair whose basis is gone still bounds the deliveries if its cursor and its value agree with the source. The new burn made the value agree again.

**Fix.** That of [recovery-57](recovery-57.md), whose first version only narrowed the earlier bounds, and so missed this.

**Test.** That case. Without the fix the recipient got 20 for a burn of 10.

**Cost.** None.

**Tried against it.** 6,000 random histories as in `TestACreditorIsPaidInFullWhateverCameBetween`, and the other random tests of internal/tools/repair with `-histories 250`.
A second reading is described in [recovery-57](recovery-57.md).
