Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$' && go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# Two nodes that answered with errors passed for dead, and were offered a replaced payment

**How it showed.** A second reading of [sdk-67](sdk-67.md) tested what that entry suspected, with stub nodes, in both clients. Two nodes answer both reads with a 503, and let the offer through.
One holds a wallet's replacement. The other's empty mempool was offered the payment, so a block could have included it in the replacement's place. Nothing would be paid twice.

**Cause.** Any error but a rate limit was taken to mean that the node is down.

**Fix.** A node that answers with an HTTP status or a JSON-RPC error is up. For the SDK, that error must be a rate limit or have a code of -32000 or less, since viem gives -1 to a custom transport's own failures.

**Test.** That case, and the same with an internal error, in both clients. Each client's test fails without the fix.

**Cost.** Such a payment stays stuck while two nodes give no count and one of them answers with errors, even if that is a gateway before a dead node, or a revoked key. Its nonce can still be sped up or cancelled in a wallet.

**Tried against it.** By its author only: the tests beside two dead nodes still pass. Nodes that give no answer at all are [sdk-69](sdk-69.md).

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
