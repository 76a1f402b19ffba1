Status: fixed
Test: go test ./internal/engine/sending -run TestADeadDestinationStopsNothingOnAnotherRoute

# A dead destination stopped cancellations on another route, and the payment was then made

**Found by** the review of 0.4.0, and reproduced by an independent tester. With Cedar down, cancelling a queued deposit on Brindle that had a `ledger_reference` got 503 for 45 s.

**Cause.** The gateway also looked the text up as a payout's, to find an instant payment, and that look-up asked every destination.

**Fix.** It makes one look-up, in the payment's own direction, which asks no other route ([a-reference-has-one-route](../a-reference-has-one-route.md)). That also reads a fast row's fee, so a row that is paid is no longer called cancelled. It costs nothing.
