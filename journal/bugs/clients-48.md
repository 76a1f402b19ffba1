Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestADemandForAnApprovalNamesTheBlockThatLacksIt$'

# `Authorize` demanded an approval on the word of a node that had just been cut off

**How it showed.** In a second reading of the refusals. With a dollar that has no EIP-3009, the sender approved the Vault just after its node was cut off. `Authorize` refused: it "must first approve the Vault".

**Cause.** That check came after the part that waits for a new block before it refuses.

**Fix.** It is inside that part.

**Test.** That case, which failed without the fix.

**Cost.** That refusal waits for a block, as the others do.

**Tried against it.** By reading, the token's signature is the last step of a try, so nobody is asked for it twice.

**Since then.** No reader can prove that a block is the newest, so the client no longer waits for another. The refusal names its block, and is true of it.
