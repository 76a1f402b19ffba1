Status: fixed
Test: go test ./internal/services/coordinator/onward -run TestSteadyNewsDoesNotKeepTheSearchFromOldBlocks

# The carrier's search might never reach the oldest parcels

**Found by** an independent tester of 0.4.0, by reading.

**How it showed.** In a test where more was missing at every step, as when more parcels arrive than are remembered, the search never left its first page.

**Cause.** Each such step began it again at the head.

**Fix.** A pass that has begun runs to its end, and the news only cuts short the rest before the next.
