Status: fixed
Test: go test ./internal/services/coordinator/onward -run TestARepairsMarkDoesNotTakeAFeeOverTheLimit

# After a repair of the second route, the carrier refused a fee that was at its limit

**Found by** [the fourth review of the ends](../new-ends-fourth-review.md), in following the fee's mark to its readers.

The manual says to set `max_vault_fee_gwei` to the highest fee of any route, and the default is the highest fee that `trestle init plan` writes. A repair adds a wei to every fee.
So after one, the carrier found that lane's fee a wei too high, and its onward transfers went back after an hour, for good. No money was lost. `trestle doctor` compares whole gwei, and saw nothing wrong.

**Fix.** The limit leaves out the mark, which has 24 bits and so stays under 0.02 gwei.
