Status: open
Test: go test ./client -count 1 -run '^TestABurnWhoseDebtWasStruckByHandIsNotCalledReleased$'

# The client calls a burn released whose debt a repair by hand has struck

**How it shows.** It breaks K5. In the story `slips`, an altered repair struck a true burn's debt. Both replicas then called it `voided`, and `trestle status` still called it `owed`.
In the test, a creditor is owed 10 and 20, a call made by hand strikes 10, and the other 20 is paid. The client calls both burns `released`. The audit finds the loss, so the bridge runs on only after a forced resume.

**Cause.** By reading: `addDebt` takes a burn for struck only if less than its own amount was left. The other debts of the creditor hide the strike.

**Fix.** None was tried. The index strikes the newest payouts until they cover the sum, with the outcome `unknown` ([api-11](bug-api-11.md)). The client could also say that it cannot tell.

**Test.** That case, as an expected failure. It accepts any answer that calls no more released than was paid.
