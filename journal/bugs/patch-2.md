Status: fixed
Test: go test ./internal/engine/sending -run TestAnOrderLikeALostTransferIsRefusedUnlessItIsNew

# After a repair, `--quote` said that an order fits which was then refused

**Found by** comparing the quote's checks with the payment's, and shown by the test.

**Cause.** Only the payment compared the order with the transfers that a deep reorg had removed.

**Fix.** A quote of an order with a reference does so too. Without one, the command makes up a reference, which is new.
Gas and an earlier use of the reference are still not checked, as the manual says.

**Test.** It fails without the fix.

**Cost.** After a repair, such a quote makes the same further requests as a payment.
