Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestALossIsSharedAmongHolders$' && go test -C lab ./e2e -count 1 -run '^TestDrillOfAWindDown'

# A loss falls on the last holder to leave

**How it showed.** SECURITY.md said that a loss falls on all holders together. After a forged mint, whoever burned first was paid in full, and the last holder got nothing.

**Cause.** Releases are paid in full and in order. The sentence was never true.

**Fix.** A wind-down ([books and debts](../books-and-debts.md)). The admin and a quorum attest the total of all claims, and the Escrow then pays each at one ratio.

**Test.** Half of the Escrow's dollars are seized. A holder who has already burned, one who burns later and a creditor each get exactly half.
In two drills with the real programs, a thief mints 5,000 on 15,000 of deposits and queues two burns. Three holders, a creditor, a depositor and the thief each get exactly three quarters, in two orders,
and the Escrow ends empty. Signers, the command and the Escrow each refuse a wrong total. The monitor pauses a second theft, and that loss is shared too.

**Cost.** Two timelocks. Whoever is paid between the loss and the pause is still paid in full.
