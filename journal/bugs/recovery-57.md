Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestABasisThatComesTrueAgainSwallowsNoLaterBurn$'

# After a reorg past a repair, the next repair voided a new burn

**How it showed.** In one of 2,400 random histories, the default audit and the full one disagreed. A too-deep reorg of Brindle reached past a repair and dropped two paid burns, which the next repair wrote
off. An equal burn was then sent. The audit called the bridge unsound, and its plan voided that burn, which was never paid.

**Cause.** A burn has no deadline, so the new one gave the outbox the hash that the first repair had stated. A delivery was held only to the earliest basis that had seen it.

**Fix.** Earlier repairs are judged by the outbox as a later basis states it, if both ends have executed that one. One end's call alone does not count, since half of it is unchecked.

**Test.** That case. Without the fix the recipient got 10 of 20.

**Cost.** None.

**Tried against it.** 6,000 random histories as in `TestACreditorIsPaidInFullWhateverCameBetween`, and the other random tests of internal/tools/repair with `-histories 250`.
With the first version of the fix they found [recovery-59](recovery-59.md) and [recovery-60](recovery-60.md), which failed without it too.
A second reading saw the tests of recovery-57 to -60 fail without their fixes. It played over 10,000 random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end,
false bases, and debts voided and restored by hand. After each honest step both audits had to be sound, and the end was counted. They found recovery-61 to -64, -66 and -67.
Some histories also paid a transfer twice that had been listed as a doubt, which the runbook allows.
