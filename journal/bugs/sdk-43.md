Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# A rate limit still let a replaced payment be offered to an empty mempool

**How it showed.** As in [clients-58](clients-58.md), with three stub nodes.

**Cause.** The fix of [sdk-42](sdk-42.md) treated a node that gave no count like one that has the nonce free.

**Fix.** That of clients-58.

**Test.** `remembered_and_uncounted` failed before the fix.

**Cost.** One more request to such a node, and five more seconds if that one hangs.

**Tried against it.** A second reading only read the code, which showed nothing more. By reading, it does not help if the empty node gives no count either, or if the request for the count hangs.
A further reading saw the test fail without the fix, and pass when the rate limit took 3 s to answer. It ran both of those cases, which are [checks-11](checks-11.md).

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
