Status: fixed
Test: scripts/forge test --match-path '*/Replays.t.sol' && go test ./internal/engine/sending ./internal/services/gateway/treasury -run 'TestARepairVoidsSignedOrders|TestAKeptTransactionCannotRunThoughNoGatewayRanInThePause' && go test ./internal/tools/admin -run TestATransactionThatAReorgDroppedDoesNotPayAgainAfterTheRecovery

# A dropped order or treasury batch paid again after a repair

**Found by** reading the fix of [yard-1b](yard-1b.md).

**How it showed.** A reorg deeper than a lane drops a batch or an order that was delivered. A node, or anyone who has the order, keeps it until the bridge has been repaired and resumed. It then pays again.

**Cause.** The reorg frees its nonce, its link and its references, and nothing in it said when it was made.

**Fix.** An order and a linked batch already have a field `batches`, which is nearly always zero. They now XOR it with the block of the ledger's last repair, and the ends refuse any other value.
No type, layout or stored form changes, and nor does any signature until a first repair. A bound on deadlines was rejected: it refuses long-lived orders on every bridge, and a batch has no deadline.

**What no contract can refuse.** An owner's own `deposit`, `burn` or unlinked batch has the same hole. Its bytes are those of a new payment by a program that follows the docs, so an end must take both or neither.
What it does commit to is the exact fee, so a gwei more shuts it out (`testAnotherFeeShutsThoseOut`). At first the runbook left that to the admin, who could forget it.
Now `repair` raises the fees in the transaction that repairs that ledger, wherever a delivered transfer is missing from it, and `resume` requires the repair. The ledgers cannot tell a reorg from a theft, so only `--keep-fees` leaves it out.
`terms` keeps the old fees from [coming back](old-terms.md). A repair that 47ddc915 has only scheduled gets the rise, after another timelock. One that it has executed needs the changelog's step, which `resume` does not check.
A check in `resume` was considered instead. It needs the fees from before the pause, which only old state or an unbounded search of logs gives, and an admin who had forgotten would lose a second timelock.
The clients' single payments also have a deadline of an hour, which is far less than a timelock.

**The contracts of 530cbd75** cannot be changed, and take a dropped signed order from anyone who pays the new fee. Until a bridge has moved from them, the runbook has it resume only after such orders have expired.

**Test.** The treasury's test was an expected failure. Three planted bugs show that an invariant notices the check's removal.

**Cost.** A signed order takes 6,300 gas more, or 33 in a batch of 500. After a theft, a direct caller that does not ask `feeFor` is refused, unless the admin keeps the fees. After a repair, clients make one more request for each block that they read, unpaid orders must be signed again,
and the gateway and the signing clients of 530cbd75 no longer work. With [attest-4b](attest-4b.md), the Vault has 21 bytes to spare and the Minter 34, so the test of their sizes asks for 20, in place of 300 and 1,400.
