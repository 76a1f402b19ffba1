Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A retry could bring back a payment that had been cancelled

**How it showed.** One node still held a stuck payment that a wallet had replaced. The retry of another payment signed it again with a higher fee
and sent it to every node, where it would replace the wallet's transaction.

**Cause.** The fix of [clients-13](clients-13.md) read the pool of one node.

**Fix.** It reads the pool of every listed node, and leaves alone a nonce for which they hold different calls.

**Test.** It failed on the code before the fix.

**Cost.** While a payment is held up, a node that hangs costs it five seconds in every six blocks.

**Tried against it.** The same call at two prices is still sped up, also beside a node that hides its pool. A replacement that no listed node shows cannot be
known of; what is signed again is then still the account's own call, at its own nonce, so it pays at most once.
A second reading, which only read this fix, found nothing. The SDK had the same bug ([sdk-11](sdk-11.md)).

**Since then.** The client no longer reads a mempool or remembers hashes, so it cannot send the call of an earlier run. See [one sending loop](../one-sending-loop.md).
