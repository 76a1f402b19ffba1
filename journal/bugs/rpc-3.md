Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestOneLiarOfThreeCannotHaveTheClientCall.*$'

# One node of three had the client report a payment that never happened

**How it showed.** In a second reading of [coordinator-4](coordinator-4.md). One node put five blocks on top of the true chain, with a release
in the first. The client said `released` and final, although the other two nodes had no such block. It could also invent confirmations or a
finality tag, and change a delivery's log.

**Cause.** A node that lags counts for the branch of one that is ahead, and calls, logs and receipts came from one node.

**Fix.** Once the client has found a delivery or an end, it traces it again through `ethrpc.Voted`, where each call, log, receipt and tag needs more
than half of the listed nodes. If they lack the newest block after a second, it uses the newest that they have, and cannot tell if the stage differs.

**Test.** All four cases fail without the second trace.

**Cost.** With several nodes, such an answer takes twice the round trips, and asks every node. Most nodes must keep the logs. While only one node has the
delivery, the client cannot tell. With two listed, it waits for the slower.

**Tried against it.** A second reading followed a deposit on a running network with one or two nodes 2.5 s behind, and one down or hung: each wait ended
rightly. A lagging node added up to 2 s to `Status`, and 8 s beside a hung one. A receipt that falsely said "reverted" was outvoted, but other changed receipts
showed [rpc-6](rpc-6.md) and [rpc-7](rpc-7.md). What else one node could misstate
was [rpc-5](rpc-5.md), whose fix has replaced the second trace by a vote on every read.
