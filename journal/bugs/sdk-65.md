Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKLetsAnHonestWalletPayItsOwnAddress$/just_delegated'

# `authorize` calls a key a contract, although it has seen its EIP-7702 delegation

**How it showed.** A second reading found it in the fix of [sdk-62](sdk-62.md). It breaks K10. A key has just delegated, and its wallet signs with a passkey. The head shows the delegation, and the latest block is answered by a node that lags.
Its payment to itself was signed twice and then refused: the address "is a contract on Brindle and not on Ashgrove". Nothing was sent.

**Cause.** After the signature, `authorize` read only the newest code, and forgot what it had seen at the head.

**Fix.** The signature decides only if no code was seen before it. A contract with code has been checked on the destination by then.

**Test.** That case, with a fake node. It fails without the fix, and passes on the code from before sdk-62.

**Cost.** None. What clients-81 costs stays: such an account is refused while no node shows its delegation, since it then looks just like a contract that has yet to be deployed.

**Tried against it.** By its author: the tests of clients-80, clients-81 and sdk-62 to sdk-64.
A second reading saw the test fail without the fix, and found that the remaining refusal also said "is a contract" ([sdk-66](sdk-66.md)). By reading, the fix lets no contract through: the signature is passed over only if a node showed a delegation, or the destination has been checked.
