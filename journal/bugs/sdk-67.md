Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$' && go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# Two nodes at their rate limits passed for dead, and were offered a replaced payment

**How it showed.** In a second reading of [checks-11](checks-11.md), with stub nodes, in both clients. The rate limits that refuse the pending nonce refuse the look-up by hash too, and let the offer through.
One of the two nodes holds a wallet's replacement. The other's empty mempool was offered the payment, so a block could have included it in the replacement's place. Nothing would be paid twice.

**Cause.** Any failure of the look-up was taken to mean that the node is down.

**Fix.** A node that answers with a rate limit is up.

**Test.** That case, in both clients. Each fails without the fix.

**Cost.** Such a payment stays stuck while two nodes give no count and one of them is at its rate limit, even if that is a spent quota.

**Tried against it.** By its author: the tests beside two dead nodes still pass. By reading, two nodes that fail both reads in another way, and then take the offer, still pass for dead.
A second reading saw both tests fail without the fix, and showed that case: [sdk-68](sdk-68.md) and [sdk-69](sdk-69.md).

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
