Status: fixed
Test: go test -C lab ./gas -run TestNoChoiceOfGasTurnsAnOnwardBurnBack

# Under Amsterdam, a submitter's gas limit could turn an onward burn back

**Found by** [the first review of the new ends](../new-ends-first-review.md). No deployed bridge had this part.

**How it showed.** With a `payout_gas` of 100,000 and no state gas, a delivery paid an onward burn to its refund address. With more gas, it paid the Forwarder.

**Cause.** An empty Forwarder is a new holder, so its payment ran out of gas and counted as refused. The check of [state-gas-1](state-gas-1.md) covered only the payouts that followed.

**Fix.** The Forwarder's sum is offered again under the same check, so the delivery reverts with `PayoutNeedsStateGas`.
