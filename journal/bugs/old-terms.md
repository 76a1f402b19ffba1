Status: fixed
Test: go test ./internal/tools/admin -count 1 -run 'TestNoChangeOfTermsLetsADroppedTransactionPayAgain|TestFeesFallFreelyOnlyOutsideAnIncident'

# A change of terms from before an incident undid the repair's rise of the fees

**Found by** an independent test of [yard-1c](yard-1c.md)'s fix, on the real programs.

**How it showed.** The admin scheduled `terms --minimum 2 --fees-gwei 0,0,0`. A reorg then dropped a delivered deposit of 7, and the repair raised the fees to 1 gwei. After the resume, the admin ran the first command again, as it had asked.
It executed at once, without a warning, and a simulation of the dropped deposit went from `WrongFee` to success.

**Cause.** Only a sentence in the runbook kept the old fees from coming back.

**Fix.** `terms` lowers no fee of an end that is paused or has ever been repaired, unless it is forced. The ends keep no old fees, but every way back to one has a fall in it. A fall before the pause is not guarded: see [old-terms-b](old-terms-b.md).
The pause counts too, since the repair adds a gwei to whatever it finds. A command that was made for a multisig before the repair names an older history of its executor, and so cannot run.

**Other options.** The repair could cancel every scheduled change of terms. That only delays the same mistake by a timelock.

**Test.** Both fail without the fix.

**Cost.** After any repair, every cut in fees needs `--force`.
