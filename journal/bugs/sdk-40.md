Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$'

# A remembered hash could bring back a payment that a wallet had replaced

**How it showed.** The nodes hid their mempools, and still gave a replaced payment by its hash. A retry with the same `Trestle` signed it again with a higher fee, and it was mined in the replacement's place. Nothing would be paid twice.

**Cause.** The last fix of [sdk-4](sdk-4.md) took an answer by hash as proof that the mempool holds the transaction, as in [clients-55](clients-55.md).

**Fix.** Before it raises the fee of a transaction that it found only by its hash, the SDK offers it to every node again, unchanged. It goes on only if one has it, and none calls it underpriced.

**Test.** `remembered_and_still_given` failed before the fix.

**Cost.** One more request to each node before such a fee bump.

**Tried against it.** `remembered_payment`, whose nodes say "already known", is still sped up. By reading, a node that hides the refusal too cannot be seen through.
A second reading found [sdk-41](sdk-41.md) and [sdk-42](sdk-42.md).

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
