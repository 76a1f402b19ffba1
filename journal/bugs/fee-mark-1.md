Status: fixed
Test: scripts/forge test --match-test testARepairAfterAReorgDoesNotRepeatTheMarkThatWasDropped

# A reorg that dropped a repair let the next one repeat the fee's mark

**Found by** [the fourth review of the ends](../new-ends-fourth-review.md). No deployed bridge had a mark.

**What it takes.** A too-deep reorg reaches back over a repair, its resume, and a transfer that its owner sent directly and that was delivered. The mark was a counter, so the next repair gave the same one, and a kept copy of that transaction paid again.

**Fix.** The mark is the number of days since 4 October 2024, or one more than the last mark if that is higher. The next repair has another plan, and so comes at least a timelock later. `deploy` requires a timelock of a day, except in a rehearsal.
Marks stay under 10,000 until 2052, which [the argument about sums](old-terms-b.md) needs. No transfer costs more gas.

| Also considered | Why not |
| --- | --- |
| The admin names the mark, from the other ledger's epoch | The plan would change between the two ledgers' commands, and a reorg of both would repeat it |
| The block of the repair, as for signed orders | It does not fit 24 bits, and two large marks can differ by a divisor of a billion, so that a batch pays the same sum |
| Hours in place of days | They pass 10,000 in 14 months |

**Second reading.** The fix holds. If the dropped repair's own `markFees` is still scheduled and runs again on the same day, it gives the old mark, but the bridge is paused and the next repair's mark is higher. A mark can still repeat only if two ran on one day and a reorg dropped the second, which takes two repairs that were scheduled side by side.
