Status: fixed
Test: go test ./internal/services/api -run TestASearchForInstantPaymentsThatNodeRateEnds

# The API never answered about 20 texts that were paid instantly in 20 blocks

**Found by** an independent test of the fixes to the clients. Each request got a 429.

**Cause.** The search cost more than a client's burst of `node_rate`, and each retry began anew.

**Fix.** A replica keeps the final payments that it has read.

**Test.** It fails without the fix. The original case passes on the real programs.

**Cost.** Memory for 16,384 of them.
