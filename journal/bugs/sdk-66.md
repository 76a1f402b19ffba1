Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLetsAnHonestWalletPayItsOwnAddress$/no_node_shows'

# The SDK calls a key a contract while no node shows its EIP-7702 delegation

**How it showed.** A second reading of [sdk-65](sdk-65.md) tested what that entry suspected. A wallet signs with a passkey, and its address has no code on either ledger.
Its payment to itself was refused: the address "is a contract on Brindle and not on Ashgrove". Nothing was sent.

**Cause.** A signature that is not by the address's key was taken for proof of a contract.

**Fix.** Unless a node has shown a contract's code, the refusal says that the account has not shown a key, and what follows if it is a contract. It tells an EIP-7702 account to try again once its delegation shows.
The same calls are refused as before.

**Test.** That case with a fake wallet, for `authorize` and `send`, with both ledgers' transports and with one. It fails without the fix.

**Cost.** None. The refusal stays, as a cost of [clients-81](clients-81.md): such an account looks just like a contract that has yet to be deployed.

**Tried against it.** By its author: the tests of clients-80, clients-81 and sdk-62 to sdk-65, unchanged.
A second reading saw the test fail without the fix. By reading, only the words changed: the same calls are refused.
