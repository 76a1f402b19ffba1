Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestANewPaymentIsNotTakenForTheOrphan

# A new payment ended as `void_paid`, and was never sent, just after a recovery that had waited for a repair

**Found by** the test of [auditor-3](auditor-3.md), on simulated ledgers. A recovery stopped for a repair, and was finished with `--new-since` right after it. The next payment was like the lost orphan.

**Cause.** The second run carried on from its old cut, so the repair was not final when it ended. A batch that is sealed then may own the repair's orphans, and no stored payment had taken this one.

**Fix.** If a repair since the cut has left orphans, the recovery moves the cut, and so waits until the repair is final.

**Test.** It fails without the fix.

**Cost.** Such a recovery sends one more transaction, and waits for its finality.
