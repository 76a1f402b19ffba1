Status: open
Test: go test ./internal/repair -count 1 -run '^TestRepeatingOnePayoutMakesNoOtherVoidedDebtGood$'

# A call that repeats one payout and voids another has a burn paid twice

**How it showed.** In a random history, after the fix of [recovery-70](bug-recovery-70.md). A call made by hand had a wrongly voided payout delivered again, and voided a second true debt of the same creditor.
That debt was restored by hand and paid. The next plan had its payout delivered again, so the recipient got 30 for burns of 20.

**Cause.** The fix of [recovery-66](bug-recovery-66.md) takes such a call to make good all of the creditor's voided sums, whatever it repeats. Without that fix the case passes.
It stays, because recovery-66 takes fewer calls by hand, and follows a plan that was executed as it is.

**Fix.** None was tried. By reading, to leave out the call's own voids would bring recovery-66 back for a call that voids and repeats the same payout. A limit by amount
would have to allow for the sums that `cancel` has already explained.

**Test.** That case, as an expected failure.
