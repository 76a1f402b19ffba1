Status: fixed
Test: go test ./internal/services/gateway/treasury -run TestTheTreasuryGoesOnAfterAReorgHasDroppedARecoverysCutAndAllLinksBeforeIt

# The treasury stops, with no call for a recovery, if too deep a reorg takes its whole chain after a loss

**Found by** [the gateway's simulation](../gateway-simulation.md), in 1 of 100 runs with such a reorg and a loss. A recovery on an empty database sent its cut. The reorg dropped that and every link that the treasury had ever sent on Ashgrove.
Deposits then stayed `queued` with `ledger_busy` for good, and a payment in doubt could not be settled, because "its batch may still run". No money moved wrongly. The test shows it at commit 7653fabb too.

**Cause,** by reading. The ledger's chain ends at zero. `KnowsLink` counts zero as known, so the watch in `treasury/watch.go` rewinds and does not mark the database as stale. But the database has no batch that follows zero.

**Fix.** The leader asks for a recovery whenever no batch follows the ledger's last link, even if that is zero. The test then runs the recovery, and the waiting deposit is paid once.
