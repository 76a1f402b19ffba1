Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKStopsAContractThatItsNodeLacksFromPayingItsOwnAddress$'

# Through a node that lacks a contract's deployment, the SDK lets it pay its own address on a ledger that lacks it

**How it showed.** It is what the fix of [clients-80](clients-80.md) leaves, and is older than that bug. A contract wallet on Brindle was paid before it was deployed, and burns to its own address.
Every request goes to a node that has the payment, but not the deployment. The SDK asks the wallet to send the order. Nobody can spend the payout unless the same contract can be deployed at that address on Ashgrove.

**Cause.** `admitOwnAddress` takes an address without code for a key's, and only a refusal waits for a new block.

**Fix.** An address without code is no longer taken for a key's on the node's word alone.

- A `ContractAccount`, or a smart account of viem's, is taken at its word, unless it has an EIP-7702 delegation or authorization. A local account is a key.
- A wallet's address is a key's if it has a nonce and no code at the same block. Otherwise the wallet is asked for a signature that authorizes nothing, which must be by that address's key. The web app sends this way.
- `authorize` learns the same from the order's own signature.
- `submit` fails its simulation at a block that lacks the contract. An order is now checked again after any refusal, where it used to be sent once the node had caught up.

A wait for a new block was not built. It would need the API, stall a new key on an idle ledger, and pass a wallet whose contract is deployed by its first transaction.
The Go client had no check at all, which is [clients-82](clients-82.md).

**Test.** That case, and a wallet's `send`, `sendBatch` and `authorize`, and a sponsor's `submit`. All fail without the fix. The node is a fake, which shows no code.
In the third scene a new key pays itself with no API and a head that never changes, and its signatures are counted. `first redemption to itself` does so in a browser, on a running ledger.

**Cost.** A wallet that pays its own address signs once more if it has never sent a transaction on that ledger, as for a first redemption in the web app. One that cannot sign messages is refused until it has a nonce.
A contract's wallet may be asked twice before `authorize` refuses. An EIP-7702 account that is passed as a `ContractAccount` before its delegation is in a block is refused.

**Tried against it.** The end-to-end tests of the SDK and the web app. No real wallet was tried. Any code on the destination passes, even that of a contract with other owners.

A second reading found three faults for honest wallets, all fixed: [sdk-62](sdk-62.md), [sdk-63](sdk-63.md) and [sdk-64](sdk-64.md). It found no way to send to a contract that the destination lacks.
By reading, the extra signature cannot be replayed: no contract takes its type, and it never leaves the client. A gasless sender and a local key are not asked for it, and a batch is asked once.
A check that follows a refusal cannot disown a payment, since a refusal after a payment was sent becomes an `UnconfirmedError` first.
