Status: fixed
Test: go test ./internal/services/api ./internal/engine/sending -run AQuoteDoesNotFit

# A quote says `fits` of a payment that the clients refuse

**Found by** an independent test of the API.

**How it showed.** `fits` was true for a recipient that is a contract of the bridge, and for a deposit while the dollar was paused. The Go client's quote said the second too.

**Cause.** The API checked only the tokens' blocklists. Only the simulation of a deposit saw the dollar's pause, and a quote makes none.

**Fix.** The API uses [the clients' list](pay-13.md), and sets `recipient_refused`. Both quotes look at the dollar's pause and at its blocking of the Escrow, and the client's also at that of the sender.

**Cost.** One more request for the Go client's quote of a deposit.
