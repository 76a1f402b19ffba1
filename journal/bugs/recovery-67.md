Status: fixed
Test: go test ./internal/tools/repair -count 1 -run '^TestACallThatStatesTooFewDeliveriesSwallowsNoBurn$'

# A call that stated too few deliveries had a new burn voided

**How it showed.** In an attack on [recovery-57](recovery-57.md). Two payouts had been written off, and a burn equal to the first was sent. A call of the Minter, made by hand, said that the Vault had made only
that first payout. The next plan voided the burn.

**Cause.** A delivery is held to the basis with the fewest deliveries that includes it. That was the false one, which had seen the new burn.

**Fix.** A call of one end is ignored if it states fewer deliveries than an earlier plan that both ends have executed.

**Test.** That case. The recipient got 10 of 20.

**Cost.** None.

**Tried against it.** Random histories of 30 steps, with equal transfers, forgeries, reorgs past repairs, repairs of one end, false bases, and debts voided and restored by hand. See [recovery-57](recovery-57.md).
A second reading undid the fixes of recovery-61 to -67 together, and the test failed. With them, the drills and the simulation passed.
A further reading undid the fixes of recovery-64 and -67, and their tests failed. It played over 500 random histories of equal transfers, reorgs of both ledgers, repairs of one end and old bases. Nobody ended short,
and each transfer after a plan of both ends was carried out once, with both audits sound. It found nothing.
