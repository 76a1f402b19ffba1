Status: fixed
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

**Fix.** Terms are whole gwei, so a fee's last nine digits were free. The new ends keep a *mark* there, in the slot that every transfer reads anyway. `markFees` raises it, [by the date](fee-mark-1.md), nothing lowers it, and a successor takes it over.
`repair` calls it in place of raising the terms. A call of n transfers pays whole gwei and n marks, so an old payment fits a new mark only if n times their difference is a multiple of a billion. No transaction holds 100,000 transfers, so that takes a mark of 10,000.
It does not matter what any branch's fees were, and `terms` needs no `--force` on these ends. A single transfer costs about 130 gas more.

| Also considered | Why not |
| --- | --- |
| The mark is the epoch, with no call | After a theft, which drops nothing, a bridge without fees could never be free again, and every caller that sends no value would break |
| Low digits of the gwei | Two lanes' fees can change in opposite ways, and a batch of 100 cancels two digits |
| A one-byte signature in the owner's own call | It was built and taken out. It cost 5,843 gas, and did nothing for unlinked batches |

**The ends of 47ddc915 and before** cannot change, and keep the gwei. A dropped transaction names its end's address, so the runbook has such a bridge move before it resumes, if its fees changed around the reorg.

**Cost.** After a marked repair the fee is never zero again, and the clients of 47ddc915, which work a fee out from the terms, are refused with `WrongFee`.
