Status: open
Test: go test ./internal/api -count 1 -run '^TestAPlanThatStrikesASecondCopyLeavesTheBurnAnEnd$'

# A plan that strikes a burn's second copy can leave the burn without an end

**How it showed.** In a second reading of [api-108](api-108.md). A burn of 10 is parked under another number, and a repair voids its own. A reorg past that repair renumbers it, so it is parked again.
Half of the 20 is paid, and the plan rightly strikes the rest. The burn was paid in full, but its stage is `unknown` for good, in a look-up and in its last event.
If the first copy was paid outright, the look-up says `voided`, and the event `unknown` too. No answer is wrong, and the money is right.

**Cause.** A plan gives part payments to copies last, so they can cover a true payout. The index ends a payout only at a payment in full or at a strike, and takes any strike of a true one for a mistake.

**Fix.** None was built. Without the fix of api-108 the burn would be `owed` with nothing owed, which is worse. To call it `released`, the index would have to end it at a part payment that readers of events have already passed,
and reopen it if the strike is reorged.

**Test.** The first case, as an expected failure.

**Until then.** Check the recipient's token transfers.
