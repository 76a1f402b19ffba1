Status: fixed
Test: scripts/forge test --match-test testParcelsThatShareTheirBytesAreForwardedAsAnyOthers

# Parcels that shared their bytes overflowed a buffer in the Forwarder

**Found by** [the first review of the new ends](../new-ends-first-review.md). No deployed bridge had this part.

**How it showed.** Six equal parcels, whose offsets in the call all pointed at one copy of their transfers, made the Forwarder forget a transfer that was still waiting. The bytes that overflowed were addresses of the sender's choice, and landed on the ID under which the Forwarder then wrote. So a thief could have made any parcel wait, and been given it back.

**Cause.** The buffer had the size of the call's data. The ABI lets offsets overlap, so the arguments can be longer than the call.

**Fix.** The buffer has the sum of the parcels' lengths. `fill` had the same buffer, where the overflow happened to reach only dead memory, and has the same fix.
