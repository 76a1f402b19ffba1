Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestPaymentsThatComeBackEverySecondHoldUpNoLaterOne

# A stranger's unfunded public orders stop the company's own

**Found by** an independent test of the gateway's guards. Behind 9,000 orders beyond their windows, a good one was queued after 90 s.

**Cause.** As in [gate-6](gate-6.md). Approvals were also kept for only one page, so each turn was screened again.

**Fix.** Deferred payments stay deferred, with their reasons, and are read in the order in which they fall due. They take turns with the queue, and an approval lasts for its minute across pages.

The test fails without the fix. The case that first showed it now passes, with 9,002 approvals.
