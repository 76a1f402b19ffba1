Status: fixed
Test: go test ./client -count 1 -run '^TestOneLiarOfThreeCannotHaveTheClientCall.*$'

# One node of three had the client report a payment that never happened

**How it showed.** In a second reading of [coordinator-4](bug-coordinator-4.md). One node put five blocks on top of the true chain, with a release
in the first. The client said `released` and final, although the other two nodes had no such block. It could also invent confirmations or a
finality tag, and change a delivery's log.

**Cause.** A node that lags counts for the branch of one that is ahead, and calls, logs and receipts came from one node.

**Fix.** Once the client has found a delivery or an end, it traces it again through `ethrpc.Voted`, where each call, log, receipt and tag needs more
than half of the listed nodes. If they lack the newest block after a second, it uses the newest that they have, and cannot tell if the stage differs.

**Test.** All four cases fail without the second trace.

**Cost.** With several nodes, such an answer takes twice the round trips, and asks every node. Most nodes must keep the logs. While only one node has the
delivery, the client cannot tell. With two listed, it waits for the slower.

**Tried against it.** Only by its author. The vote on receipts has been run against honest nodes alone. A lone node is still believed about a final
transfer while most are out of reach or split, and [rpc-5](bug-rpc-5.md) has what else one node can misstate.
