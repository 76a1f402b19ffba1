Status: fixed
Test: go test ./internal/services/gateway/intake ./internal/services/gateway/dispatch -run 'InstantPaymentWithAText'

# `cancel` did not stop a gateway's very first batch on Brindle

**Found by** an independent test of the fixes to the clients. The batch was signed, but its node refused it for a while. `trestle cancel` with the treasury's key exited 0, and the instant payment was then made.

**Cause.** [desk-7](desk-7.md) cancels on Brindle only for an account that has linked a batch there, or has a transaction pending. No node shows that this one is a treasury.

**Fix.** The gateway seals no instant payment with a text until Brindle shows a link of the treasury, and has an empty batch run if there is none.

**Test.** It now plays the case with a gateway, and fails without the fix. The case on the real programs has not been run again.

**Cost.** A treasury's first such payment waits for one more block.

**Since then.** [An instant payment can no longer have a text](open-2.md), so this fix is deleted. For a batch from before the upgrade, see [open-2b](open-2b.md).
