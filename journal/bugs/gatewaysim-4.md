Status: fixed
Test: go test ./internal/services/gateway/recovery -run TestAnEndThatWasNeverShownGivesWayToOneThatWas

# After two losses, a payment that had failed was cancelled

**Found by** [the gateway's simulation](../gateway-simulation.md), in one run of thousands. No money moved.

**Cause.** A backup had a cancellation that no ledger had logged, and that was therefore never shown. After a first loss the request was sent again, and failed. That backup was then restored.
The recovery compared its failures and cancellations with the ledgers' payments, and not with their notes.

**Fix.** It compares them with the notes too, and the noted end replaces the other, with its event.

**Test.** It fails without the fix.
