Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestAMissingParkedPayoutDoesNotMakeAWrongVoidLookRight$'

# Two missing logs could cancel if a debt was parked and paid in one block

**How it showed.** In a random history, after the fix of [recovery-86](recovery-86.md). A debt was parked and paid in one block, and a later debt of the same size was wrongly voided.
Through a node that left out the payment and the later `Parked`, the audit said "Sound".

**Cause.** The check stopped where the debt came to zero. It knew only the block of the last payment that it had not seen, and took one in that same block for an earlier one.

**Fix.** In such a block it goes on.

**Test.** That case. It failed without the fix.

**Cost.** In such a block, the search goes one debt further back.

**Tried against it.** The histories in [recovery-83](recovery-83.md), by its author and in a second reading, which saw the test fail without the fix. Its own histories had one transaction a block, so it judged the stop by reading, and found nothing.
