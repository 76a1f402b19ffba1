Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestARecoverySettlesAPaymentThatWasDeliveredAndThenDropped

# After a recovery, a payment that was `delivered` and then dropped never ended

**Found by** an independent test of the operator's tools. A backup had an instant payment as `delivered`, and a reorg of one block dropped it. It stayed `sending` for good. So did a deposit that a repair had let stand.

**Cause.** The recovery passed over every member past `sent`, and shut out its batch.

**Fix.** It passes over only those that have ended, as a running gateway does. A repair's orphans are voided, and the others are queued again.

**Test.** Both cases fail without the fix. The original case now passes.

**Cost.** None.
