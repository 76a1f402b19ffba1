Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestTheNotesOfABatchThatARecoveryShutsOutAreLoggedLater

# A cancelled payment was paid after two recoveries

**Found by** an independent test of the recovery. The cancellation's note was sealed and not sent when the first began.

**Cause.** The cut shut that batch out, and then counted as the final link that the end waited for. No ledger had the note.

**Fix.** A recovery asks again for every note of a batch that it shuts out, so the end waits for a new link.

**Test.** It fails without the fix. The original case now passes.

**Cost.** None beyond those notes.
