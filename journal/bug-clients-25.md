Status: fixed
Test: go test ./client -count 1 -run '^(TestOnlyACallThatPaysOnceIsSpedUp)$'

# A retry sped up other programs' payments

**How it showed.** A plain `deposit` with no reference, and any call at all of a smart account, was taken for an earlier run's and would be sent
again under a new hash. The program that had sent it would see its transaction vanish, and might pay again.

**Cause.** The fix of [clients-13](bug-clients-13.md) looked only at the address that was called.

**Fix.** As in the SDK, only what the clients send is sped up: a payment by authorization or in a batch, an approval of the bridge, and `payDebt`.
A smart account's transaction must contain such a call.

**Test.** It failed on the code before the fix.

**Cost.** A payment waits behind any other stuck call, and its error names the nonce.

**Tried against it.** `TestARetryGetsAStuckPaymentThrough` still passes on geth. By reading, a smart account's transaction that bundles such a call with
others is sped up as a whole.
