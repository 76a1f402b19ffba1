Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestAPayoutWhoseDebtWasRestoredIsOwedAgain$'

# The index misread a restored debt, unless it mirrored one strike and no reorg undid it

**How it showed.** In a second reading of [recovery-21](recovery-21.md). A wrong repair struck a forged refund and a part of a true burn, and the next restored
that part. The burn stayed `voided`, although it was owed. And when a reorg took a restoration away, the payout stayed `owed`.

**Cause.** The index looked for one strike of exactly the restored sum, and a reorg did not undo what it then changed.

**Fix.** A restoration reopens the least suspect of the creditor's struck payouts, as far as the others cover the sum that stays voided. It never reopens a forged
refund. A reorg that removes one settles that creditor's payouts afresh.

**Test.** One strike, two, and one that covers a forgery too, each followed by a reorg. All three failed before.

**Cost.** None.

**Tried against it.** The index's other tests of repairs.
A second reading ran 150 random histories of parked burns and refunds, strikes and restorations of any sum, reorgs and payments. What was not called voided never
exceeded what the Vault owed and had paid, and equalled it once all was restored. A rebuilt index agreed. By reading, a restoration has no event of its own, which the manual now says.

**Since the permanent contracts.** A restoration names its range, so nothing is worked out ([the index on those contracts](../index-by-ranges.md)).
