Status: fixed
Test: go test ./internal/services/gateway/treasury -run 'TestAFilledBatchWaits|TestLotsStayAsTheyWere'

# The gateway sent a part of a filled batch again, and paid a recipient twice

**Found by** two independent testers, one of whom called it tally-1. A reorg of two blocks dropped a filled batch of two fast payments, and the top-up that the second needed. The first recipient ended with 199.90 for a payment of 100.

**Cause.** The chain left out the single orders that the ledger now rejected. The rest made another lot, whose mint went to the recipients.

**Fix.** A lot is left out whole, and the others keep their bounds. A filled lot waits for its funds. [The design](../fills-of-dropped-deposits.md) has the options and the costs. The gateway's simulation finds the bug at seed 6 when it is planted.
