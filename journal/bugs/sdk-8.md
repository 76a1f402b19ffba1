Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKCopesWithNodesAndWallets$/^never_indexed$'

# `wait` ended a dropped payment with an error that the manual does not retry

**How it showed.** A replica answers 404 for a transaction that was dropped before it had indexed it. `wait` then threw an
`ApiError` that said "has moved no money", where the manual promises an `UnconfirmedError` and repeats the batch only after one.

**Cause.** Only a transaction that the replica had once seen counted as lost.

**Fix.** After 30 s of 404, `wait` throws an `UnconfirmedError`, since another transaction may carry the orders.

**Test.** Without the fix, it got the `ApiError`.

**Cost.** A wrong hash gives an `UnconfirmedError` too.

**Tried against it.** Nothing more.
