Status: fixed
Test: go test ./internal/services/api -count 1 -run 'RanIsTold' && go test ./internal/engine/... -count 1 -run 'RanAndIsNoTransfer' && make build sdk && go test -C lab ./e2e -count 1 -run 'Mishaps/instant'

# An instant payment's transaction is answered like a made-up hash

**Found by** an independent test on the real programs.

**How it showed.** The API gave the same 404 for the `destination.hash` of an instant payment that had succeeded as for a hash that never existed, and the web app kept looking.

**Cause.** The API had read the receipt, and used it only to find failures. The Go client said in words that the transaction was in a block, and gave a program nothing to test.

**Fix.** The 404 has `ran`, with the ledger, the block and whether that is final, and says so in its `detail`. Go's `UnknownError`, the command's JSON and the SDK's `ApiError` have the same field. The SDK's `wait` and the web app's page end once the block is final. The status stays 404, since there is no transfer, and released callers take a 200 for one.
