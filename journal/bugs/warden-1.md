Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestWhatARepairLetStandIsNotPaidAgainAfterALoss

# An orphan's ledger reference paid again under another key

**Found by** an independent test of the fix of [porter-4](porter-4.md). After a restore, 700 became 1,400.

**Cause.** The reorg freed the reference on the ledger, and only the stored payment kept other keys out.

**Fix.** The orphan's note has a hash of its reference. The gateway keeps that for good, whether it wrote the note or read it back, and refuses the reference under any other key.

**Test.** It fails without the fix. The original case now passes.

**Cost.** A row for each such payment. A gateway that has one looks up each new key among the notes.
