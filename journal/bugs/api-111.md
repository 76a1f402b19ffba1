Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAPlanThatStrikesASecondCopyLeavesTheBurnAnEnd$'

# A plan that strikes a burn's second copy can leave the burn without an end

**How it showed.** In a second reading of [api-108](api-108.md). A burn of 10 is parked under another number, and a repair voids its own. A reorg past that repair renumbers it, so it is parked again.
Half of the 20 is paid, and the plan rightly strikes the rest. The burn was paid in full, but its stage is `unknown` for good, in a look-up and in its last event.
If the first copy was paid outright, the look-up says `voided`, and the event `unknown` too. No answer is wrong, and the money is right.

**Cause.** A plan gives part payments to copies last, so they can cover a true payout. The index ends a payout only at a payment in full or at a strike, and takes any strike of a true one for a mistake.

**Fix.** The Escrow names the range that each payment and strike covers. The payment covers the first copy, and the strike the second, which is the one under the burn's number.
So the burn ends as `voided`, final, with 10 struck, in a look-up and in its last event. Its explanation says that another delivery may have paid it.

**Test.** The first case. As an expected failure it asked for `released`, which the ledger now contradicts. It asks for the Escrow's own `fateOf`, for the same end from three kinds of receiver, and that the recipient has exactly 10.
