Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKStopsAContractThatItsNodeLacksFromPayingItsOwnAddress$/^contract_deployed_after_the_head$'

# The SDK can let a contract that was just deployed pay its own address on a ledger that lacks it

**How it shows.** In a second reading of [sdk-58](sdk-58.md). A contract wallet is on Brindle alone, and burns to its own address. The head that the SDK reads shows its tokens, but not yet its code.
The SDK asks the wallet to send the order, which sdk.md says that it refuses. Nobody can spend the payout unless the same contract can be deployed at that address on Ashgrove.
By reading, the address must have been paid before it was deployed, and the head must be from in between, as that of a node which lags can be.

**Cause.** `admitOwnAddress` takes an address without code on the source for a key's. Only a refusal waits for a new block.
Before the fix of sdk-58 it read the code at `latest`, and refused in this case. By reading, it then had the same gap whenever a node that lags answered that call, and not the one for the head.

**Fix.** The sender counts as a contract if either the head or `latest` shows code. If both are too old, the gap remained ([clients-81](clients-81.md)).

**Test.** That case. The old head is a fake, which shows no code for a call that names a block. Without the fix, the wallet is asked.

**Cost.** One more request for an order that pays the sender's own address.

**Tried against it.** In a second reading, the test failed with the fix taken out. It passed with the fake reversed, so that only `latest` lacks the code, which no saved test does.
The scene `own address` and both scenes of sdk-58 pass. By reading, the fix only adds refusals, for an address with a contract's code at `latest`, and one request that can fail before anything is sent.
A further reading repeated the reversed fake, and read every caller: single, batched and gasless orders all pass through `admit`, and any order of a batch counts. It found nothing.
