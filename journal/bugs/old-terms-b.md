Status: open
Test: go test ./internal/tools/admin -count 1 -run TestACutJustBeforeThePauseLetsNoDroppedTransactionPayAgain

# If the fees changed around a too-deep reorg, a dropped transaction can meet its old fee again

**Found by** a second reading of [old-terms](old-terms.md), which guards only what changes from the pause on.

**What it takes.** A reorg drops a delivered transfer that its owner sent directly, and somebody keeps the transaction. A cut in fees executes between that transfer and the pause.
If the cut was of one gwei, the repair's own rise restores the old fee, and the transaction pays again after the resume. The test shows that.
By reading, a larger cut has the same result once the admin raises the fee back, which needs no `--force`. So has a rise of one gwei that the reorg drops with the transfer.

**Attempt.** Two designs were worked through, and not built:

| Design | Why not |
| --- | --- |
| The repair goes above every fee that the ledger has logged | That needs an unbounded search of logs, and misses a fee that only the lost branch had |
| `terms` needs `--force` for any change of a fee after a repair | It leaves the repair's own rise, and an admin who must always force learns nothing from it |

Ends that bind a direct transfer to the last repair, as they bind an order, close it. [yard-1c](yard-1c.md) says why today's cannot.

The new ends do not close it either. A batch is bound only if it is linked, and links would stop a sender's batches from running in any order. So unlinked batches, which payrolls send, and plain calls of `deposit` and `burn` keep the hole.

A single transfer can be bound, by any one-byte signature in the owner's own call. That was built, and taken out again. It cost 5,843 gas, which is 4.5% of a deposit and 6.4% of a burn.
It gained nothing, since the clients' single transfers expire in an hour, and a repair waits for a timelock of at least a day.

**Way out.** If the fees changed around the reorg, compare the repair's new fees with the old ones. Where a lane's are equal, raise it again with `trestle admin terms` before the resume.
