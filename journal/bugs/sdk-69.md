Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$' && make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# A replaced payment can be offered again while the node with its replacement does not answer

**How it showed.** As in [sdk-68](sdk-68.md), but the two nodes drop the connection on both reads, and then take the offer. The empty mempool took the payment at its old fee, so a block could have included it
in the replacement's place. Nothing would be paid twice. The first test was of the Go client. By reading, the SDK does the same, and so do both if the reads hang.
If the only node with the replacement stays down, the fee is raised too: that is the limit of [clients-21](clients-21.md) and [clients-57](clients-57.md).

**Cause.** Such a node cannot be told from a dead one until it is offered the payment, and the offer does the harm.

**What was tried.** Two fixes were built in the Go client, and neither was kept.

- Offer the payment only to nodes that gave a count. Then nobody refuses it, so its fee is raised, and it replaces the wallet's transaction on the node that held it. This test showed that, and it is worse.
- Go no further whenever two nodes give no count. This bug goes, but a payment stays stuck beside two dead nodes: `TestTwoDeadNodesDoNotKeepARememberedPaymentStuck` fails. That is the commoner fault.

**Fix.** The Go client no longer remembers hashes or reads a mempool, so a run cannot offer the payment of an earlier run, whatever its nodes answer. It replaces what is stuck
with an empty transaction ([clients-13](clients-13.md)). The same holds for the SDK, which replaces it with the payment that is waiting ([sdk-4](sdk-4.md)).

**What is no longer claimed** is that a wallet's replacement cancels a payment. A signed transaction is public and stays valid until its nonce is used, so any node or
stranger can offer it again, and so does a client that is still running.
