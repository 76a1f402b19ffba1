Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# A payment that a wallet had replaced was offered to an empty mempool

**How it showed.** As in [clients-57](clients-57.md), with stub nodes.

**Cause.** The fix of [sdk-40](sdk-40.md) offers it to every node at once.

**Fix.** It goes first to the nodes whose pending nonce is past it, and to all only if none of those calls it underpriced.

**Test.** `remembered_and_dropped` failed before the fix.

**Cost.** Two more requests to each node before such a fee bump. A node that hangs costs five more seconds then.

**Tried against it.** A second reading saw the test fail without the fix, and found [sdk-43](sdk-43.md). The limits of clients-57 hold here too.

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
