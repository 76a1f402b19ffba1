Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestNothingThatIsSaidDuringARepairIsTakenBack$'

# After a repair, the index struck the wrong refunds when a thief had delivered equal deposits

**How it showed.** In random histories for [api-30](api-30.md). A thief delivered true deposits among forgeries with the same sender, recipient and
amount, and all their refunds became debts. After both repairs, a refund that was still owed was `voided`, and a forged one was `owed`, for good.

**Cause.** The index took a refund for true only if it was of a deposit's only copy, or bore the number of an equal deposit. A repair counts instead: each voided
deposit makes one equal copy true, a minted one first and then the oldest, whatever number it was delivered under.

**Fix.** The index counts in the same way, among the deliveries that Brindle's repair rewound.

**Test.** Seeds 57, 155, 190 and 366 failed while a refund's number was still believed, and all of 400 seeds pass now.

**Cost.** The index's schema is version 8, since it keeps the refund of each rewound delivery.

**Tried against it.** `TestARepairStrikesNoCustomersPayout` and the test of api-25 pass unchanged. In 48 more histories, of three incidents each, with too-deep reorgs,
payments and either end repaired first, what the index called owed added up to the Vault's debt, and a rebuilt index and a replayed stream agreed with the live ones.
A second reading ran the test again, and read the fix.
