Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKStopsAContractThatItsNodeLacksFromPayingItsOwnAddress$'

# Through a node that lacks a contract's deployment, the SDK lets it pay its own address on a ledger that lacks it

**How it shows.** It is what the fix of [clients-80](bug-clients-80.md) leaves, and is older than that bug. A contract wallet on Brindle was paid before it was deployed, and burns to its own address.
Every request goes to a node that has the payment, but not the deployment. The SDK asks the wallet to send the order. Nobody can spend the payout unless the same contract can be deployed at that address on Ashgrove.

**Cause.** `admitOwnAddress` takes an address without code for a key's, and only a refusal waits for a new block.

**Not fixed.** Left to try: take the account's word if it says that it is a contract, and wait for a new block if the address has neither code nor a nonce. The Go client was not checked for this case.

**Test.** That case, as an expected failure. The node is a fake, which shows no code.
