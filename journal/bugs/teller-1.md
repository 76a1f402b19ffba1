Status: fixed
Test: go test ./internal/tools/payroll -run TestANewPayerWhoseNodesLag

# Through a node that lagged, a new payer paid a row that the last one had sent

**Found by** an independent test of the clients. The node was 30 s behind, and a row of 900 paid 1,800.

**Cause.** `--earlier-payer-stopped` is about the present, and was combined with blocks from before the earlier payer's last transaction.

**Fix.** Before it sends, a run with an earlier payer waits until its nodes have a block of each ledger from after it began. That needs no record of the transaction. With one, [teller-6](teller-6.md) refuses the row.

**Test.** It fails without the fix.

**Cost.** Such a run starts up to a block later, or 40 s on a ledger that makes no empty blocks. Like `max_head_age`, it relies on the machine's clock.

**Since then.** [A file now names its payer](open-1.md), and a row passes to another only after a final cancellation. Nodes that lag do not show that yet, so the run is refused, and the wait is deleted.
