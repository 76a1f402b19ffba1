Status: fixed
Test: go test ./internal/tools/admin -run TestAFurtherRoutesCommandsNameItsOwnLedger

# An admin's command on a further route gave its block as the first route's

**Found by** an independent test on a running network. `admin refuse --route cedar` ended by advising `--min-block brindle:117`.
Without `--route`, that height is asked of the first route's ledger, so the next command may miss the change or wait for a block that is years away.

**Cause.** In a minimum block, `brindle` means the destination of the route that the command names.

**Fix.** The advice includes `--route cedar`. A resume's count of cures and the names of a Safe's files also called that ledger `brindle`, and now use its name.

**Test.** It fails without the fix. It checks the advice, and not the two names.
