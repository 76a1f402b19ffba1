Status: fixed
Test: scripts/forge test --match-test testARefundTellsWhetherAFillerHadPaidTheRecipient

# A refund did not show that a filler had paid its recipient

**Found by** [the first review of the new ends](../new-ends-first-review.md). No deployed bridge had this part.

**How it showed.** When the filler was refused, the delivery's logs and the lot's record were the same, byte for byte, as when the recipient was refused and got nothing. A payer who was told of the refund would have paid again.

**Cause.** The Minter cleared the fill, and logged only `Skipped`.

**Fix.** `NotRepaid` names each filled entry that is refunded, whether it expired or its filler was refused.
