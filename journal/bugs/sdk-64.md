Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLetsAnHonestWalletPayItsOwnAddress$/yet_to_delegate'

# The SDK calls a key a contract before its EIP-7702 delegation

**How it showed.** A second reading found it in the fix of [clients-81](clients-81.md). It breaks K10. An EIP-7702 account of viem's has no code until its first user operation.
`authorize` refused its gasless payment to itself: the address "is a contract on Brindle and not on Ashgrove".

**Cause.** Every smart account of viem's was taken for a contract unless the node showed a delegation.

**Fix.** One that has an `authorization` is not. Like any wallet, it is still refused if the order's signature is not by the address's key.

**Test.** That case with `toSimple7702SmartAccount`, which a sponsor then submits. It fails without the fix.

**Cost.** None.

**Tried against it.** Only that test, and those of clients-81. An account that its caller declares a `ContractAccount` is still taken at its word.
A second reading saw the test fail without the fix. By reading, a contract gains nothing by naming an `authorization`: `authorize` checks its signature, and viem sends no transaction for a smart account.
