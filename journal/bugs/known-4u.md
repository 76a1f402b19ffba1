Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'SeesItsOwnPayment/payment_that_grows|Mishaps/retry'

# A payment that grows old hangs `pay`, and the web app does not show it

**Found by** a second reading of [known-4s](known-4s.md).

**How it showed.** Both need a lone transport, and a payment whose block the state no longer knows. That takes about four minutes on a ledger of one-second blocks without EIP-2935.
- If the node did not show the receipt, `pay` sent the order again, got "too old to check", and tried again for ever. It never asked the API, which had the end.
- A retry in the web app of a payment that still waited, as for a cap, told the visitor to "set oneNode", and did not show the payment.

**Cause.** `pay` took that error for one that passes. The web app asked the API, and took only a transfer that had ended.

**Fix.** The state shows that the reference is used, so `pay` goes on following its transaction by the API. If a current replica says that this carries the order no more, `pay` throws an `UnconfirmedError`.
The web app takes any transfer that a current replica shows with all of its confirmations.
