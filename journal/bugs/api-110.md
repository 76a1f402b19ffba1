Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# After a planned repair, the API calls a forged refund `owed` though nothing is

**How it showed.** It breaks K5. In a second reading of [api-109](api-109.md), whose fix left it. Two forged refunds of 10 are parked, 10 is paid, and the plan strikes the other 10.
The look-up and the last event of the first said `owed`, with nothing left to pay. The money is right.

**Cause.** A strike that leaves nothing owed ended only the true payouts.

**Fix.** It ends the forged refunds too. Both are `voided`, as one that was paid in part already was.

**Test.** That case, by look-up and by event. It fails without the fix.

**Cost.** By reading, what was paid of such refunds now counts as slack for that creditor, as it does for a single one. After a later strike by hand, a true payout that is no larger is then a 503.

**Tried against it.** By its author only, with the planned histories of [api-108](api-108.md).
A second reading saw that 503, and found that a restoration of a part reopened the payout, as it did after a single refund ([api-113](api-113.md)).
A third saw the test fail without the fix.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
