Status: open
Test: go test ./internal/services/gateway/dispatch -run TestACancellationStopsAnAccountsFirstInstantPayment

# `cancel` does not stop a gateway's very first batch on Brindle

**Found by** an independent test of the fixes to the clients. The batch was signed, but its node refused it for a while. `trestle cancel` with the treasury's key exited 0, and the instant payment was then made.

**Cause.** [desk-7](desk-7.md) cancels on Brindle only for an account that has linked a batch there, or has a transaction pending. No node shows that this one is a treasury.

**Why it is open.** Cancelling there for every account would need gas on both ledgers, and would use up its burns' texts.
One fix is left to try: the gateway has an empty batch run on Brindle before its first instant payment with a text.
