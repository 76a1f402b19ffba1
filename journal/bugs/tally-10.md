Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAnExpiredOrderEndsAsTheDestinationShows

# The gateway showed a fill that no block had

**Found by** an independent tester. Shallow reorgs dropped an expired fast order, and then its fill. The payment was `in_doubt`, with "A filler has paid its recipient", who had nothing.

**Cause.** A payment that was in no block kept its stored fill, and nothing checked that again.

**Fix.** Such a payment keeps only a fill that is final, and its end comes from the destination's answer. So a payment that is `sending` after a reorg may show no fill although it has one, until its deposit is back or it ends.
