Status: fixed
Test: go test ./internal/services/gateway/dispatch -run 'TestAnAnswerCountsThough|TestAPaymentThatBreaksTheHook'

# Payments without a decision stop their queue

**Found by** an independent test of the gateway. An allowed deposit stayed queued behind them, and a new payout got 429.

**Cause.** An empty list of decisions was an error, and one request's error dropped the answers to all.

**Fix.** An empty list is an answer, and a garbled decision holds only its payment. After a failed request the gateway posts an empty list. If the hook answers that, the request's payments are deferred for random times, which parts them from one that the hook cannot take.

**Cost.** A hook gets an empty list now and then. One that fails on those is taken to be down whenever a request fails.

The test fails without the fix, and the case that first showed it now passes.
