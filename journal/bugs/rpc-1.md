Status: fixed
Test: go test ./internal/chain/ethrpc -count 1 -run '^TestAHugeReceiptDoesNotKeepBreakingAWebSocket$'

# Each look-up of a huge receipt broke a service's WebSocket

**How it showed.** In a review. A receipt holds all of a transaction's logs, and a stranger can make those exceed the 64 MiB of a
reply. Each request for it broke the connection, and failed every other request on it.

**Cause.** A WebSocket cannot skip a message that is over its limit.

**Fix.** Once a receipt has broken a node's connection, receipts use a second connection for an hour. That transaction's own
receipt stays an error, and is never taken for a missing one.

**Test.** Five look-ups broke the shared connection five times without the fix, and once with it.

**Cost.** One reconnection an hour to each node while such look-ups go on. They can still fail other requests for receipts, and
each costs up to 64 MiB of traffic.

**Tried against it.** The second connection is replaced after each failure.
A second reading ran the test. That the receipt stayed unreadable for the client was [rpc-2](rpc-2.md).
