Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A retry sped up other programs' payments

**How it showed.** A plain `deposit` with no reference, and any call at all of a smart account, was taken for an earlier run's and would be sent
again under a new hash. The program that had sent it would see its transaction vanish, and might pay again.

**Cause.** The fix of [clients-13](clients-13.md) looked only at the address that was called.

**Fix.** As in the SDK, only what the clients send is sped up: a payment by authorization or in a batch, an approval of the bridge, and `payDebt`.
A smart account's transaction must contain such a call, and no plain `deposit`, `burn` or `transfer`.

**Test.** It failed on the code before the fix.

**Cost.** A payment waits behind any other stuck call, and its error names the nonce.

**Tried against it.** `TestARetryGetsAStuckPaymentThrough` still passes on geth. A second reading broke it with a smart account's approval and plain
deposit in one transaction, and with a payee whose address looks like a selector. The second test failed before that change. By reading, a bundle
of a client's call with a call of some other contract is still sped up as a whole. The SDK never had this bug (`stuck_stranger`), and speeds up
no smart account's transaction.
A third reading reran the tests and read the last change, and found nothing.

**Since then.** The client no longer reads a mempool or remembers hashes, so it cannot send the call of an earlier run. See [one sending loop](../one-sending-loop.md).
