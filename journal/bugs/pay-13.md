Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'EveryInterfaceRefuses/dead_ends' && go test ./internal/engine/sending -run ContractsOfBothLedgers

# The SDK sends money to a contract of the bridge

**Found by** an independent test of the clients.

**How it showed.** A burn to Ashgrove's References was released, and the contract held the 25 dollars. The command refused the same burn.

**Cause.** The deployment file does not name Governance, References and Slot. The SDK knew only the file. The Go client added those of the destination, but not those of the source, whose addresses are nobody's on the other ledger.

**Fix.** `bridge.IsDeadEnd` is the list for the Go client, the gateway, payrolls and the API, and `checkRecipient` for the SDK. Both take the file and both ledgers' status. An SDK client without a node of the destination takes those addresses from its deployment, or once from the API, and otherwise sends nothing. A first fix let it send, and a second test lost 7 dollars that way. One test tries every address that the API lists.

**Cost.** Such a client now needs three more keys in its deployment, or one answer from an API.

**In the contracts.** A successor's file lists earlier Readers and Sponsors in `earlier_helpers`. The clients refuse those too, and both ends are created with every contract of the file as a dead end. `TestDrillOfAMove` tries a burn to each of Ashgrove's.

**What is left.** A direct call to a Governance, References or Slot is [vault-2](vault-2.md). Nothing records the helpers that a move by an earlier release left behind.
