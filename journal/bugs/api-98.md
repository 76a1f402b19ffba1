Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestLookUpsAndEventsSayWhatTheEscrowSaysOfEachDebt$'

# A successor's own debt hides from a retired bridge's API that it struck an inherited one

**How it showed.** It breaks K5, and is what the fix of [api-87](api-87.md) leaves. A repair of the successor, made by hand, strikes 10 of an inherited debt of 30. The successor then parks 10 of its own for that creditor, and pays 30.
The old API calls both burns `released`, though the creditor got 30 of 40. By reading, a replay of the old bridge's events also misses a strike until the rest is paid, and any restoration after that ([api-97](api-97.md)).

**Cause.** The API sees only the successor's payments, and what it owes now. Those are the same as if it had parked a forgery of 10 and then struck that, which is a sound repair.

**Fix.** `DebtVoided` now gives what the creditor is still owed, and the index reads that log of its successors. Whatever it leaves short of the retired Vault's unpaid debt was struck from that, in that block.
A restoration reopens those payouts, unless the successor has struck a debt of its own to that creditor meanwhile. A struck payout is still a 503 if the successor's own payouts may have made it good, as they may here.
Reading the successor's `Parked` logs would show the same, but anyone can fill a block with those. Only the admin can cause a `DebtVoided`.

No count covers that log. If most of the nodes leave it out, the checks of [api-85](api-85.md) and api-87 still apply, but this case and the strike's event are missed.

**Test.** That case, and a restoration that may be of the successor's own payout, on both databases. Both fail without the fix. `Release.t.sol` checks the new field at a strike and at a restoration.

**Cost.** `DebtVoided` has a new signature, and the Vault has 24,399 bytes of the 24,576 allowed. A repair costs 440 gas more for each debt. No rule of the contracts has changed. The index's schema is version 11.
A successor must log the same form for a retired bridge's API to follow it.

**Tried against it.** By its author only. 150 random histories of eight moves had a successor park, strike, restore and pay, with a quarter of the moves reorged (`TestEventsKeepToASuccessorsAccount` keeps two).
No look-up or last event claimed more than the creditor got or is owed of the inherited debt, and each event's end was the look-up's or `unknown`. A burn that was paid in part is `owed` whole, as before.
They had one successor, and no part payments. Reading the fix again found [api-107](api-107.md).
A second reading saw the tests fail without the fix, and found [api-108](api-108.md), in 300 histories of seven moves with part payments, further successors and reorgs. Half had an inherited refund.
Nothing else was wrong in them. With every `DebtVoided` hidden, no struck burn is called `released` (`TestAHiddenStrikeOfASuccessorReleasesNoBurn`). Every reader of that log takes it from the bindings. The SDK and the outside check do not read it.

**Since the permanent contracts.** The Escrow names the range that it pays, strikes or restores, so this fix and its tests went with the guessing ([the index on those contracts](../index-by-ranges.md)).
