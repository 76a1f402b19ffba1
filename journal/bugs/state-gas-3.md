Status: fixed
Test: go test -C lab ./gas -run TestAPartOfASlotsStateGasDoesNotPassForOsaka

# A submitter could make Amsterdam pass for Osaka, and so still turn a payout into a debt

**Found by** [the first review of the new ends](../new-ends-first-review.md). It was a remainder of [state-gas-1](state-gas-1.md), and was never released.

**How it showed.** With 475,000 or 480,000 of state gas, and at no other of 240 amounts, a payout of a token that fills two slots was parked.

**Cause.** The Vault told the forks apart by the price of one slot. With most of a slot's state gas left, that price is the old one. The first test's steps of 50,000 passed over the gap.

**Fix.** The Vault prices two slots, and under Amsterdam at most one of them can have the old price.
