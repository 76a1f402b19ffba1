Status: fixed
Test: scripts/forge test --match-test testPiecesOfATransferTakeNobodysDollars

# Anyone could take all the dollars in a Forwarder, with two made-up parcels

**Found by** [the first review of the new ends](../new-ends-first-review.md). No deployed bridge had this part.

**How it showed.** One call of `forward`, with two parcels under 45 bytes that nobody had sent, deposited another's 100 dollars to the caller.

**Cause.** A parcel was copied whole if its waiting bits equalled the mask of all its transfers. An unknown parcel has no bits, and one under 45 bytes has no transfers, so the two were equal. The copied pieces then made up a transfer.

**Fix.** A parcel with nothing waiting is passed over before any of it is copied. The random runs now offer such pieces in every call.
