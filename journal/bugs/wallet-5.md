Status: fixed
Test: go test ./internal/chain/ethrpc -run TestARefusalWithoutAnID

# A request that a WebSocket refused with `id: null` waited 15 s, and lost its cause

**Found by** a reading of the RPC client. JSON-RPC has a node answer so if it has not read the request's ID.

**Cause.** Replies were paired with requests only by their IDs.

**Fix.** Such refusals are handed out once there are as many as there are requests without a reply. That fails no request which the node goes on to answer. It is never taken as proof that a transaction was refused.

**Test.** It fails without the fix.

**Cost.** None. While the node also leaves another request unanswered, nobody can tell which was refused, and both wait.
