Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^Test(AKeyInAClosingFrame|AnEscapedKey)IsRedacted$'

# A node's API key reached the log and /readyz

**How it showed.** A provider quoted the key in a WebSocket's closing frame, or quoted a key with `%3D` or `+` as it was sent.

**Cause.** The error that ends a subscription was not redacted, and only a key's decoded form was looked for.

**Fix.** That error is redacted too. A key is looked for as it was sent, decoded and encoded again, and as the credentials of
basic authentication.

**Test.** Both tests failed with the key in the error when the fix was undone.

**Cost.** None.

**Tried against it.** Keys in the path, in a query without a name, and with escapes in lower case.
A second reading ran the tests and read each path by which a node's error leaves `node.go`, and found none that is not redacted.
