Status: fixed
Test: go test ./cmd/trestle -run TestWhatIsSaidOfAThirdLedgerNamesItsBlock

# The commands did not name the block of a third ledger

**Found by** [trying routes](../trying-routes.md). `trestle balance` showed tokens on Cedar, and `trestle status` an onward transfer's mint there, under "As of Ashgrove block 43 and Brindle block 86". Only the JSON had Cedar's block.

**Fix.** Another route's balance and an onward transfer's second leg each name their own blocks.
