Status: fixed
Test: go test ./internal/services/api -run TestEveryAnswerNamesTheBridgeOfItsBaseURL

# The SDK took another route's answers from the API's root

A client that had only a further route's deployment, and the API's root URL, got the first route's quotes. Nothing compared the API's bridge with the client's.
Each answer now has the header `Trestle-Bridge`, with both chain IDs and the Escrow, which a move keeps. The SDK passes over a replica that names another bridge, and fails with `invalid_config` if all do.
"another bridge's API answers nothing" in sdk/test/failover.test.ts tests that half.

- Asking `/v1/deployment` first was rejected. It costs a round trip, and a balancer may pass the next request to another replica.
- The header names the base URL's route, and not the one that answers, since a hash or an ID is rightly found on any route.
- The error is an `ApiError`. A `RefusedError` was the first try, but that says that nothing was sent, and `pay` may first ask the API after it has sent.
- A replica of 0.3.0 sends no header, and is believed as before.

The Go client does not use the API. `trestle transfers` and `trestle statement` take their route from `--route`, and have no deployment to compare.
`statement --check` has one, and fails already if its nodes lack the API's blocks.
