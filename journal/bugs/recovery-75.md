Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestARepeatThatIsPaidBesideOneThatIsParkedIsVoidedOnce$'

# A delivery that paid one repeat and parked another blocked the repair, or had a true debt voided

**How it showed.** A call made by hand had payouts of 10 and 30 repeated. The token took only the first, and the same delivery parked the second. The audit then blamed the node's logs, so no plan could be made.
If the creditor was later owed a true 50, the plan voided 40 and not 30.

**Cause.** The fix of [recovery-71](recovery-71.md) counts a repeat that was paid against what was owed after its delivery. That held the 30, which was then added to the balance again.

**Fix.** A delivery's parked payouts enter the balance before those that it paid.

**Test.** Both cases. Each failed without the fix.

**Cost.** None.

**Tried against it.** The later histories of recovery-71, which have such a token.
