Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAPaymentThatAnEarlierReleasesRecoveryLeftSending

# A payment that the recovery of 530cbd75 left `sending` stayed so for good

**Found by** an independent test of the upgrade. It takes [ops-3](ops-3.md) under that commit, and then its `gateway recover`. Neither the upgrade nor the new command ended the payment.

**Cause.** Its batch counts as carried and lies before the old cut, so nothing met it again.

**Fix.** A recovery opens such a batch again, and settles it like any other. If the nodes lack the logs for that, it warns and goes on.

**Test.** The case with the logs fails without the fix. The original case now passes.

**Cost.** One more pass over the open batches. With such a batch, a recovery reads the chain back to it twice.

**Since then.** The recovery no longer settles such a batch. The running gateway puts its payments [in doubt](../payments-in-doubt.md), as in [doubt-1](doubt-1.md).
