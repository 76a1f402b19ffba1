Status: fixed
Test: go test -C lab ./gas -run TestNoChoiceOfGasTurnsAPayoutIntoADebt

# Under Amsterdam, a submitter's gas limit could turn a payout into a debt

**Found by** a review of the fixed amounts of gas before the fork.

**How it showed.** With a `payout_gas` of 100,000, which `deploy` accepts under Osaka, a delivery with a gas limit of 16,777,216 parked every payout to a new holder. With a higher limit the same delivery paid them.

**Cause.** The Escrow gives the token a fixed amount of gas. A new slot costs about 98,000, which comes out of that amount only if the transaction has no state gas left.

**Fix.** The Escrow cannot change, so the Vault checks before it parks ([new-ends.md](../new-ends.md#amsterdam)). If the token used up its gas while there was no state gas, the delivery reverts.

**Test.** It tries 80 amounts of state gas, with both dollars. On the Vault of 47ddc915 it fails at the first.

**Limits.** A Vault that has not moved keeps the fault, unless its `payout_gas` is the default or more. The check allows for a token that fills up to four slots in a transfer; USDC fills one.

**Cost.** Under Osaka, about 5,000 gas for a delivery with a refused payout. Under Amsterdam, each refused payout is offered once more.
