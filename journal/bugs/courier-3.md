Status: fixed
Test: make test-sdk-errors; go test ./client/payments -run TestOnlyTheGatewaysOwnAnswerIsADenial

# A proxy's 404 passed for "no such transfer"

**Found by** an independent test of the clients.

**How it showed.** The first of two API replicas died, and its proxy answered 404. The SDK said `not_found` of a minted transfer, and never asked the second. Both gateway clients stopped at such a 404 too.

**Cause.** Every status but 429 and 5xx counted as the replica's own answer.

**Fix.** A 404 is a denial only with the API's `as_of`, or the gateway's code `not_found`. Any other counts as an outage. In the gateway's clients it also leaves the attempt in doubt, since a proxy that lacks its page for a 504 answers 404.
A proxy's other refusals stand only if every replica gives one. The web app and payrolls use these clients, and the commands' reads of the API already went on.

**Test.** Both fail without the fix. A stand-in's 404 in `sdk/test/reading.ts` now has `as_of`, as the API's does.
The test of a redirect expected an error although a healthy replica came next. It now expects that of the redirect alone, and the payment from the next replica.

**Cost.** A wrong URL that answers 404 is now tried until the call's signal or context ends, like one that refuses connections. The error names the 404.
