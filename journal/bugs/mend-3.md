Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentThatWasSettledAsVoidedIsVoidedAgain

# A payment that a recovery had voided was paid after a second loss

**Found by** reading the fix of [porter-4b](porter-4b.md), and shown on simulated ledgers. A queued payment that was like a lost orphan ended as `void_unknown`. After another loss and a true `--new-since`, its request `succeeded`.

**Cause.** That end had no note, so only the database knew it.

**Fix.** It gets an orphan's note, which the recovery logs before it ends.

**Test.** It fails without the fix, with `--cancel` and with `--pay-queued`.

**Cost.** About 840 gas for each such payment, and with `--pay-queued` one more wait for Brindle's finality. As with any orphan, no other key can take its `ledger_reference`.

**Since then.** A recovery now voids nothing. The payment is [in doubt](../payments-in-doubt.md), and gets its note when an operator settles it with an end.
