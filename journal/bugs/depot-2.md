Status: fixed
Test: go test ./internal/services/gateway/recovery -run 'TheTransferOfItsReplacement|OutliveTheDatabase'

# A recovery turned a failed order into a success, and refused the order that had succeeded

**Found by** an independent test of the operator's tools. An order was cancelled, and signed again with its reference. A backup had only the first. A failed payment that the operator listed also ended a second time, as `cancelled`.

**Cause.** No ledger recorded a failure or a cancellation, so the recovery guessed from the reference.

**Fix.** The link that an end waits for logs a note of it, as in [yard-12b](yard-12b.md). An order that is being cancelled gets one too. A recovery ends such payments as they had ended, and so does a repeat of a lost one.

**Test.** Both fail without the notes. The original case now passes.

**Cost.** About 520 gas for each end, and an end no longer shares the link of a batch with payments. The notes are public and leave out a failure's reason, which comes back as `reason_lost`.
