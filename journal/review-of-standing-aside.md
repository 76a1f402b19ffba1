# A review of standing aside, and of the ledgers' saved changes

It covers [changing coordinators](changing-coordinators.md), [releases after a reorg](after-a-reorg.md) and [the path database](ledger-storage.md).

## A leader that stands aside could lose two blocks

A standby's deadlines run from when it first saw the work. A leader that had just started therefore took old releases for new ones. These are the longest waits in the simulation:

| History | Never standing aside | Standing aside | And dating the oldest entry. **Kept** |
| --- | --- | --- | --- |
| The standby delivers and stops, and the leader starts just before the next block | 21 s, with a revert | 34 s | 22 s |
| A stranger keeps pace most of a block behind, and stops once the leader starts | 21 s | 33 s | 21 s |

For its first two heads, the leader now reads the source block that made each lane's oldest waiting entry final, and takes over if the head came over 4 s after that.
It compares two ledgers' timestamps, so its own clock does not matter. Under a finality tag the date is too early, and the leader races as it used to.

Scaling the rival's credit by the time since the head needs no request, and was not built: a rival that catches up, or pads its block with transfers of its own, would choose its credit.
Mints are not dated. Their bursts are old by design, and a rival that stops costs them about 3 s.

Two honest coordinators can both watch, if both restart. The first block without a delivery ends that, as in any failover.

## Smaller findings

- **The bid after a reorg.** A lying node can invent a reorg, but the price is the middle one of three nodes' medians. It chooses the price only where it has the only say, which is [coordinator-91](bugs/coordinator-91.md). That is by reading, and by the quorum's tests.
- **A standby planned again at every step.** It now keeps its plan until the head, the signatures or their prices change. With 18,000 deposits waiting, a step with no news takes 50 µs, and took 360 µs.
- **[F7](bugs/F7.md) is a limit,** and had been marked withdrawn. Its late case has blocks 15 s and 17 s apart, which is outside P5's conditions. Nothing of P5 is withdrawn.
- **A node could refuse a valid block for good.** It saved a block's changes, which name new code by its hash, before the code. Killed between the two, it found the changes when it ran the block again, and never wrote the code. The code now goes first.
- 16 random histories of 250 reorgs, abandoned branches, crashes and runs of blocks, with pruning, gave no wrong state.

## The replaced tests

- F7's has the same two histories. With blocks on time it allows 25 s where the old one allowed 29 s, and no revert. The late one must still deliver as much in the second block.
- The test of the block after a reorg allows no revert, where it allowed 12.
- The ledger's test of its deadline follows a new rule, which includes more. The test of transactions that cannot run first uses up the untimed gas, so the deadline still applies to it.
