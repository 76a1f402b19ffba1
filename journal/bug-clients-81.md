Status: open
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKStopsAContractThatItsNodeLacksFromPayingItsOwnAddress$'

# Through a node that lacks a contract's deployment, the SDK lets it pay its own address on a ledger that lacks it

**How it shows.** It is what the fix of [clients-80](bug-clients-80.md) leaves, and is older than that bug. A contract wallet on Brindle was paid before it was deployed, and burns to its own address.
Every request goes to a node that has the payment, but not the deployment. The SDK asks the wallet to send the order. Nobody can spend the payout unless the same contract can be deployed at that address on Ashgrove.

**Cause.** `admitOwnAddress` takes an address without code for a key's, and only a refusal waits for a new block.

**Not fixed.** Left to try: take the account's word if it says that it is a contract, and wait for a new block if the address has neither code nor a nonce.

**The Go client.** By reading, it has a wider gap: it has no such check, so it lets a `SmartAccount` pay its own address on a ledger that lacks it even when every node is current.
Neither `validate` nor `preflight` in `client/order.go` reads any code, or compares the recipient with the sender. The fix of [clients-11a](bug-clients-11a.md) was for the SDK and the web app alone, and client.md promises no such refusal.
A program has to name that recipient itself: only the command line defaults to the sender, and it takes no `SmartAccount`. This was not run, and no test shows it.

**Test.** That case, as an expected failure. The node is a fake, which shows no code. In a second reading, it failed because the wallet was asked.
