Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestAnExpiredOrderEndsAsTheDestinationShows

# The gateway failed a customer's fast order that a filler had paid

**Found by** two independent testers, one of whom called it tally-2. A reorg dropped the order before the gateway saw its fill, and its time ran out. It ended as `failed`, and the recipient had 99.95. If the gateway had seen the fill, the order waited for an operator.

**Cause.** As in [tally-9](tally-9.md).

**Fix.** The one place that gives an order up asks the destination first. [The design](../fills-of-dropped-deposits.md) has the options and the costs. The simulation finds the bug at seed 78 when it is planted.
