Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestWhatARepairLetStandIsNotPaidAgainAfterALoss

# A payment that a repair had let stand was paid again after a later restore

**Found by** an independent test of the recovery. One request for 700 paid 1,400.

**Cause.** Its batch ran again without it, so no ledger had its tag.

**Fix.** A payment that has ended and that its batch leaves out gets a note with its status, and so does an order that a repair voids. A repeat, or its copy in a backup, ends so again, without its transactions. [porter-4b](porter-4b.md) covers a loss before the note.

**Test.** It fails without the fix. The original case now passes.

**Cost.** About 840 gas for each such payment.
