Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# What was paid of an earlier debt still makes the API call a later burn `released`

**How it showed.** It breaks K5. In a second reading of [api-113](api-113.md), whose fix left it. Half of a burn of 40 is paid, before or after a strike that leaves something owed. A later burn of 10 is struck by hand, and 1 is restored and paid.
The API said "10 was paid". So it did if one strike took both burns. The money is right. The client said `voided` or could not tell, in three such histories.

**Cause.** As in api-113, whose fix covered only a strike that left nothing owed, and came before the later burn.

**Fix.** A restoration does not count for a payout the net excess of the repairs before it was parked, nor the part payments until then of older payouts that are still struck.
Leaving out each strike's excess singly was tried first, and failed `TestARestorationDoesNotGoToABurnThatAForgeryHasMadeGoodAndThatWasPaid`.

**Test.** Those three cases, on to the restoration and payment of the rest. All fail without the fix.

**Cost.** Such a burn is a 503 until the rest is restored ([api-108](api-108.md)).

**Tried against it.** A second reading ran no new case, and found no fault. `TestRestoringAllThatWasStruckReopensBurnsThatWerePaidInPart` restores all of the third case.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
