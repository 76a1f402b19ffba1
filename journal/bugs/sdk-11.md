Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# The SDK's retry could bring back a payment that had been cancelled

**How it showed.** The first node of a `fallback` transport still held a stuck payment, and the second a wallet's cancellation of it. The
retry signed the payment again with a higher fee, and it was paid.

**Cause.** As in [clients-21](clients-21.md): it read the pool of one node.

**Fix.** It reads the pool of every node that the transport lists, and leaves alone a nonce for which they hold different calls.

**Test.** It failed on the code before the fix.

**Cost.** While a payment is held up beyond ten blocks, a node that hangs costs it five seconds at each look.

**Tried against it.** A payment is still sped up beside nodes whose pools are empty, hidden or hung (`silent_mempools`). A replacement that no
listed node shows cannot be known of, so with a single node the SDK goes by that one.
That scene showed a race in the stuck scenes' own go-between, which estimated gas at the newest block, where the payment could already be
made. It now estimates at the block that the SDK names, as a node does.
A second reading reran the test and read the fix, and found nothing.

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
