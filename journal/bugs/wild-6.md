Status: fixed
Test: go test -C lab ./sim/fillersim -count 1 -run '^TestAFeeMustCoverTheLedgersChargeForData$'

# A filler lost money on a ledger that charges for data

**Found by** an independent tester, with a node that charged 0.50 dollars for each transaction, as an OP Stack chain does when data is dear.

**How it showed.** The filler made 6 fills, earned 1.50 and paid 3.00.

**Cause.** It valued only gas times its price.

**Fix.** Before each fill it asks the chain's `GasPriceOracle` for the fee for data and the operator's fee, and counts both. It also allows for the base fee to rise by an eighth.
Learning the charge from receipts was the other way, but that pays for a loss whenever data becomes dearer.

**Not covered.** A chain that charges outside gas and has no such oracle, such as Scroll. The oracle was only imitated in the tests.

**Cost.** One more request for each fill, or two on an OP Stack chain.
