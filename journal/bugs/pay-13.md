Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'EveryInterfaceRefuses/dead_ends' && go test ./client -run ContractsOfBothLedgers

# The SDK sends money to a contract of the bridge

**Found by** an independent test of the clients.

**How it showed.** A burn to Ashgrove's References was released, and the contract held the 25 dollars. The command refused the same burn.

**Cause.** The deployment file does not name Governance, References and Slot. The SDK knew only the file. The Go client added those of the destination, but not those of the source, whose addresses are nobody's on the other ledger.

**Fix.** `bridge.IsDeadEnd` is the list for the Go client, the gateway, payrolls and the API, and `checkRecipient` for the SDK. Both take the file and both ledgers' status. An SDK client without a node of the destination takes those addresses from the API, once. One test tries every address that the API lists.

**Cost.** Such a client makes one request to its API. While the API is silent, each of its payments waits 3 s for it.

**What is left.** An SDK client that can reach neither the destination nor an API has no way to learn the destination's three addresses, unless its `deployment` has them, as the API's does. Nothing records the Reader and the Sponsor of a bridge before a move, so no client refuses those.
