Status: fixed
Test: go test ./internal/repair -count 1 -run '^TestABasisThatComesTrueAgainSwallowsNoLaterBurn$'

# After a reorg past a repair, the next repair voided a new burn

**How it showed.** In one of 2,400 random histories, the default audit and the full one disagreed. A too-deep reorg of Brindle reached past a repair and dropped two paid burns, which the next repair wrote
off. An equal burn was then sent. The audit called the bridge unsound, and its plan voided that burn, which was never paid.

**Cause.** A burn has no deadline, so the new one gave the outbox the hash that the first repair had stated. A delivery was held only to the earliest basis that had seen it.

**Fix.** A basis that both ends have executed also bounds all earlier deliveries. One that only one end has executed does not, since half of it is unchecked.

**Test.** That case. Without the fix the recipient got 10 of 20.

**Cost.** None.

**Tried against it.** 6,000 random histories of thefts, debts paid in parts, interrupted repairs and reorgs past earlier repairs, as in
`TestACreditorIsPaidInFullWhateverCameBetween`, and 600 seeds of each random test of internal/repair.
