Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestAMissingParkedPayoutDoesNotMakeAWrongVoidLookRight$'

# A node that left out a parked payout made a wrong void look right

**How it showed.** A call made by hand had a payout repeated, which was paid while its recipient was owed nothing. Another voided a later, true debt, and one more debt followed.
Through a node that left out the `Parked` of the voided debt, the audit said "Sound".

**Cause.** The logs were checked back to the start of the present debt, but read back to the repeat. So the voided debt seemed to have stood then, and to have been paid by the repeat.

**Fix.** They are checked back to the repeat, and the audit uses the very logs that it has checked, where it asked for them again.

**Test.** That case, with each log hidden in turn. It failed without the fix.

**Cost.** The search goes on to the start of the last debt before the repeat, but is made once and not twice.

**Tried against it.** The histories in [recovery-83](recovery-83.md), by its author and in a second reading, which saw the test fail without the fix and found nothing.
