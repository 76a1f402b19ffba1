Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneIndexCarriesOnAcrossMoves$'

# One full block of a successor stopped the index of the retired Vault

**How it showed.** In a second reading of [recovery-23](recovery-23.md). The successor parked, or paid, more debts in a block than a reply holds. The old API stayed
at that block for good, and never showed an inherited debt as paid.

**Cause.** It read all of its successors' debt events in one query, to check their sum against the state.

**Fix.** It reads only their payments, by serial if the node refuses a block, and checks their number against `debtPayments`.

**Test.** It failed with "the response is too large" before.

**Cost.** One call for each successor, in place of one for the last.

**Tried against it.** `TestAMoveToASuccessorIsShownAndTheSuccessorCanBeIndexed`, whose node hides the payment and is still caught.
Another reading found the same bug by itself, and its test of both floods, with a rebuilt index too, passes with this fix.
A further reading, of the code only, found that the count catches any payment that is left out, and that what a payment says rests on the vote of the nodes.

**Since the permanent contracts.** Debts stay in the Escrow, and one index follows every end ([the index on those contracts](../index-by-ranges.md)).
