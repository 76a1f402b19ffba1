Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestPaymentsThatComeBackEverySecondHoldUpNoLaterOne

# Held payments keep all later ones from being screened

**Found by** an independent test of the gateway. The hook was never asked about a payment behind 10,000 held ones.

**Cause.** A deferred payment came back to its old place, and a step read only the first page.

**Fix.** Deferred payments stay deferred, with their reasons, and are read in the order in which they fall due. They take turns with the queue, and an approval lasts for its minute across pages.

**Cost.** A column and an index in the table of verdicts.

The test fails without the fix, and the case that first showed it now passes.
