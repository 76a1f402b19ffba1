Status: fixed
Test: go test ./internal/services/gateway/payment -run TestLives

# A posted `allow` got 200 and was lost while the hook was down

**Found by** the review of 0.4.0, and shown by an independent tester: 25 of 6,000 allowed payments went back to `screening_hold`.

**Cause.** While the hook was down, the sealer put held payments off with the reason that it had read earlier. That overwrote a decision which had come since.

**Fix.** The sealer reports `Postponed`, which has no reason. `payment.Next` keeps the stored one, and leaves an allowed payment alone. The other reports
about a queued payment rest on an approval, or already yield to a posted decision.

**Cost.** None.
