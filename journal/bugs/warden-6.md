Status: fixed
Test: go test ./internal/services/gateway/treasury ./internal/services/gateway/dispatch -run 'AgainstTheCapsTogether|CountsOnceAgainst|APlanHoldsItsRoom|ANewLeaderPlansNoDeposit'

# A gateway's own deposits and its customers' could pass the daily cap together

**Found by** an independent test of the fix of [abacus-1](abacus-1.md). With room for one deposit of 250,000, the treasury's and a customer's went into one block. The second could only be refunded.

**Cause.** Each queue counted only its own batches that were in no block.

**Fix.** The two share a `client.SharedRoom`. Each counts what the other is sending, and what the other's check has admitted and has yet to seal. Only that sum is under a lock, so neither waits for the other's requests.

A new leader at first planned one queue while it was still reading the other's batches. It now plans no deposit until it has read both.

**Test.** The first fails without the fix, in either order and at once, and the last without the wait. The original case now passes.

**Cost.** One pass in memory over the other queue's pending deposits for each plan. Until the gateway has seen a deposit's block, it counts twice, so close to the cap one that fits can be `caps_full` until its next look.
