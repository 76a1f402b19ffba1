Status: fixed
Test: scripts/forge test --match-test testARouteCannotPassAnotherParcelsDollarsOffAsItsOwn

# A false second route could keep dollars that the Forwarder held for another

**Found by** [the second review of the new ends](../new-ends-second-review.md). No bridge had a Forwarder yet.

**How it showed.** A route's Vault took a parcel of 1,000 dollars, and said that it had passed the parcel over. `forward` succeeded, and the Forwarder then owed 2,000 and held 1,000.

**Cause.** The Forwarder checks a route's word against the fall of its own balance. The route called the first Vault's `deliver` meanwhile, which paid in another parcel and hid the fall.

**Fix.** `hold` takes the Forwarder's reentrancy guard, so a delivery of onward burns reverts inside `forward`. [`onward.pml`](../../lab/model/onward.pml) has the same fault as a planted bug.
