Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAPaymentThatTheBackupHoldsIsShownPaidAfterARecovery

# After a recovery, a payment that had succeeded was `queued` on a screening hold

**Found by** an independent tester, with a backup that was made during a hold of an hour. Nothing was paid twice.

**Cause.** The recovery left a payment that it had found paid to the leader, which reads a held payment only when its hold runs out.

**Fix.** The recovery ends the wait of each payment that it finds paid, whatever the wait was for.

**Cost.** A recovery makes one commit for each such payment.
