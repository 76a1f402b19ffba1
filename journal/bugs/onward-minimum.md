Status: fixed
Test: go test ./internal/services/coordinator/onward -run TestATransferGoesOnSoonAfterTheMinimumIsLowered

# An onward transfer waited 20 minutes after the minimum was lowered again

**Found by** an independent tester of 0.4.0.

**How it showed.** Two transfers met a second route's raised minimum, and still waited three minutes after it was lowered.

**Cause.** What a Vault had passed over was left out for 20 minutes, since the carrier could learn more only by paying for another call.

**Fix.** Of a parcel that was offered before, the carrier reads from the Vault's terms and dead ends whether it would take anything. That costs no gas, and is repeated at least once a minute.
