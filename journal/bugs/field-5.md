Status: fixed
Test: go test ./internal/engine/sending -count 1 -run TestSponsoredOrdersPayALedgersChargeForData

# Sponsored orders ran out of gas on a chain that charges for data, and were blamed for it

**Found by** an independent test, with a proxy that takes 500 or 3,000 gas a compressed byte out of the limit, as Arbitrum does.

**How it showed.** A good order reverted three times, was `passed_over` as one that "keeps failing in blocks", and was not sent again once the charge had gone. At 3,000 the node refused the transaction.

**Cause.** The gas of a call to the Sponsor, and of a batch of signed burns, was a sum of constants. An estimate of the call would not do: each order must have its whole share, and 500 signatures are slow to estimate.
Three nonces that left an order unpaid counted against the order, whatever had happened to them.

**Fix.** The constants now bound only the running of the call (`txmgr.Call.RunGas`). The nodes estimate the same bytes sent to an address without code, which is the ledger's charge for them, in the round trip that reads the balance.
No order can make its batch revert as a whole. So three such reverts are reported in words that say so, and the order is tried again within a minute.

Every other sender already estimates, the SDK too. The coordinator learns the charge from estimates and receipts.

**Test.** Both kinds of batch at 8,000 gas a byte, and then a charge that no estimate shows. Each part fails without its fix.

**Cost.** One more request for each such transaction, with its data. Where estimates stay wrong, a gateway pays for three reverts a minute until the orders expire.
