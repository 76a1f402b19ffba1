Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^(TestTheWebAppPaysOnlyWhomItShould|TestTheSDKAnswersForTheOrder)$/^(contract_wallet|own_address)$'

# A contract wallet redeemed to an address that nobody holds

**How it showed.** A contract wallet on Brindle left the recipient empty, and 500 was paid to its address on Ashgrove, where there
is no code and no key.

**Cause.** The form took an empty recipient for the sender's address, whatever kind of account that was.

**Fix.** In both directions, the form requires a recipient other than the account itself, if the account has code other than an
EIP-7702 delegation. The SDK refuses a contract's payment to its own address unless it sees code there on the other ledger.

**Test.** Without the fix, the browser's scene paid 500 to that address, and the SDK asked the wallet to send it.

**Cost.** One request for a payment to oneself. The web app sees only the wallet's ledger, so a contract that is on both has to
use the SDK or the command line to pay itself.

**Tried against it.** The same wallet then redeems to a named recipient, and `TestSmartAccountsUseEveryWay` still pays contracts
that exist on both ledgers. A second reading lost the 500 by typing the wallet's own address, and an SDK with one ledger's node
asked the wallet to send it. Both are now refused, and are in the tests.
