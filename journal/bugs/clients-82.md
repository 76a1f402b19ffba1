Status: fixed
Test: make build && go test -C lab ./e2e -count 1 -run '^TestTheClientStopsAContractFromPayingItsOwnAddress$'

# The Go client let a contract pay its own address on a ledger that lacks it

**How it showed.** It was found by reading, with [clients-81](clients-81.md), and needs no fault. A `SmartAccount` that is on Brindle alone burns to its own address. `Send` and `SendBatch` paid, and `Authorize` signed.
Nobody can spend the payout unless the same contract can be deployed at that address on Ashgrove.

**Cause.** The fix of [clients-11a](clients-11a.md) was for the SDK and the web app alone.

**Fix.** `checkOwnAddress` refuses such an order unless the address has code on the destination, and cannot tell if only one node of several says so. It runs once the order is found unpaid.
A `SmartAccount` is taken for a contract even if the source shows no code, unless it is its key's own address or has an EIP-7702 delegation.
`Submit` goes by the source's code, and reads it again for each attempt while there is none: a contract's order fails its simulation at such a block.

**Test.** All four calls, and `Authorize` for an account without code. Without the fix, four of the five went through, and `Submit` got as far as its simulation. The retry of such an order that another program has paid returns that payment.
`TestSmartAccountsUseEveryWay` still pays contracts that are on both ledgers.

**Cost.** A contract must be deployed on the destination before it can pay its own address. That check reads its code on both ledgers, and a sponsor reads it on the source for any order to its sender. A key that sends or signs makes no more requests.

**Tried against it.** A second reading added two cases to the test: a lone node of the destination that invents the code, and a sponsor whose node catches up between two attempts. Both hold, and each fails without its line of the fix.
`TestTheRelease` passes with USDC and a Safe. Any code on the destination passes, even that of a contract with other owners.
