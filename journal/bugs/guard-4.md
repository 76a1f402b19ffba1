Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestAnOrderBehindItsWindowDoesNotFailOnANodeThatLacksItsLog

# A paid order fails as `number_expired` on a node without old logs

**Found by** an independent test of the gateway's guards. Two paid orders were reported as failed.

**Cause.** The search behind a window took a missing log for the start of history, and stopped without an error after 1,000 pages.

**Fix.** Each use names the block of the one before, and the search must find a log in each. Otherwise the order waits. The limit on pages is gone, and a search that runs out of time goes on from where it was.

The test fails without the fix, and the case that first showed it now passes. No test covers a search that is resumed.
