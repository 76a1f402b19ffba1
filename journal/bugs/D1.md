Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestRealChains$/a_repricing'

# Under Amsterdam's gas prices, six burns stopped all releases

**How it showed.** A new recipient cost 118,000 gas. The coordinator and `relay` allowed 40,000, so every batch ran out of gas.

**Cause.** The price of an entry was a constant.

**Fix.** They learn it from receipts, and estimate a batch at the start and after a failure ([learning-gas](../learning-gas.md)).

**Test.** The fork comes in mid-run, on either ledger, before six new recipients and then 500. It fails when nothing is learned. `make test-real` runs geth under the same rules.

**Cost.** A repricing reverts two or three batches, and later ones exceed `max_tx_gas` by as much as the price rose.

**Tried against it.** A second reading ran the test and read the fix, and found nothing. It did not run geth.
