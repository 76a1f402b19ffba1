Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestARepairOfThe(Vault|Minter)AloneOverrulesABasisThatComesTrueAgain$'

# With the later repair on one end only, a burn was still voided or paid twice

**How it showed.** In an attack on [recovery-57](recovery-57.md) and [recovery-58](recovery-58.md). A forced resume, or a second reorg that is too deep, left the later repair on one end.
Both bugs came back, and the audit listed no doubt.

**Cause.** Only a plan that both ends had executed overruled an earlier basis.

**Fix.** One end's call does too, as far as it can be trusted. Its count of deliveries overrules only other calls of one end. The outbox that it states counts if its marks and value agree with the
source, and is taken to include all that it left settled. A transfer that rests on that is listed as a doubt.

**Test.** Both cases. The recipient got 10 of 20, and 20 for a burn of 10.

**Cost.** In one random history, with two false bases and two reorgs past repairs, the audit now lists a doubt where it had been right.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
The first versions of the fix let a false basis overrule too much, which `TestTooOldABasisOverrulesNoRepair` now guards against.
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
A further reading undid the fixes of recovery-64 and -67, and their tests failed. It played over 500 random histories of equal transfers, reorgs of both ledgers, repairs of one end and old bases. Nobody ended short,
and each transfer after a plan of both ends was carried out once, with both audits sound. It found nothing.
