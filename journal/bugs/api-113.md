Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# The API calls a burn `released` of which only a part was restored and paid

**How it showed.** It breaks K5. In a second reading of [api-110](api-110.md). Half of a debt is paid, and a repair strikes the rest. Calls that are made by hand then strike a later burn of 10, and restore 1.
The API called it `owed`, and once the 1 was paid, `released`: "10 was paid". The client said `voided`. The money is right.
The first debt can be one forged refund, two, or a true burn, so the fault does not depend on the fix of api-110.

**Cause.** A strike takes whole payouts, and a restoration reopens any that fits in what they exceed the struck sums by. That included what had been paid of the first debt.

**Fix.** The excess of a strike that left nothing owed does not count for a payout that was parked later.

**Test.** That case, after a forged refund and after a burn, on to the restoration and payment of the rest. Both fail without the fix.

**Cost.** Such a burn is a 503 until the rest is restored ([api-108](api-108.md)).

**Tried against it.** By its author only. By reading, a restoration of all that was struck still reopens every true payout. The excess of a strike that left something owed still counts, since it may be owed.
A second reading saw both cases fail without the fix, and showed that such an excess gave a wrong answer too ([api-119](api-119.md)).

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
