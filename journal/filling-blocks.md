# Filling blocks with releases to individuals

**Problem.** Releases to individuals held 250 a second under Ethereum's limits, and reached 280 in an overload, where gas allows 385. No block used over 49,000,000 of its 60,000,000.

**Cause.** A block takes a transaction only if its gas limit fits beside the gas that is used so far. A batch of 380 asks for 16,777,216 and uses 4,600,000, so no batch starts after 43,200,000.
The simulation had no limit on a block, and so could not show it. It has one now.

| Option | Releases in a block of 60,000,000 | Cost at 200 a second |
| --- | --- | --- |
| Every batch asks for 16,777,216 | 3,768, for 46,200,000 | 28,000,000 a block |
| Batches behind one block's worth of limits ask for an eighth of a block | 4,008, for 53,000,000 | 30,000,000 |
| The same behind two blocks' worth. **Kept** | 4,264, for 54,200,000 | none, by arithmetic: it begins at about 240 a second |
| Price payouts by simulation, as mints are | Not built | |

A small batch carries up to 255 entries as proof, which is why fewer of them do better.

Pricing was the first guess, and by arithmetic it gains nothing alone: three exact batches use 47,000,000, and the fourth does not fit. It would also let recipients who empty their accounts
revert a block's releases, since the dollar forgets a holder who has nothing.

The rule at first applied to any block. Where one holds a single transaction, two coordinators then bid the tip up from under 3 gwei to 3.4, so it was limited to blocks that hold more than two.
That left smaller ones half empty, and [tail-1](bugs/tail-1.md) has the rule that replaced it.

**On real processes.** One short run of `individuals` at 320 a second delivered 302, with a p99 of 20.2 s and a backlog that grew slowly. Its full blocks used 52,000,000 to 54,000,000.
While one coordinator sent alone, a block had about 3,750 releases, or 312 a second. Once the backlog grew, the standby took over and the two changed places three times, which wasted 0.7% of the gas.
The highest rate that holds was not measured again.

**What is left.** The last eighth of a block, and about 500 gas of overhead on each release.

## Mints, where a block takes several deliveries

**Problem.** A Minter with no Slot was treated as a Vault. At five times peak, one block of Ashgrove brings 18,000 mints, or 151,000,000 gas. Blocks of 60,000,000 need three for that, so the floor is 3 s.
The simulation, which had never had such a Minter, showed two faults.

| Change | Before | After |
| --- | --- | --- |
| Each batch asks for what those ahead leave of their block. The old rule took them to use two fifths of their gas, and mints use over nine tenths | Three batches and 47,000,000 gas a block, so four blocks | Four batches a block, so three blocks |
| A standby holds its rival to half a block of mints. It had expected all that it would have in flight, which is four blocks | It took over in the first wave, and in a backlog the two displaced each other. 12 batches reverted, and some 70 were cancelled | One takeover, at the end of a backlog |
| A standby waits four blocks longer while full blocks have deliveries. Lane 1's new entries go behind the batches in flight | That takeover | None |

On real processes, with half the rate and half the gas in a block, the three together took the mint p99 from 7.78 s to 3.37 s, and the wasted gas from 0.7% to none. That is one run each, on cores that other work used too.

**The whole `many-updates` missed,** with 31.2 s in the mints' worst minute, at a load average of about 100 on 32 cores. The first twelve blocks of its backlog were full, but came 1.4 s apart. The nodes then fell 4 s behind, and the coordinators lost about ten blocks.
A quiet machine has not been tried. Short runs of `five-peaks` side by side on that machine both failed, with mint p99s of 73.6 s for 47ddc915 and 79.4 s now, and say nothing of either.

**Slow nodes.** In that run, the coordinator gave up its batches in flight a dozen times with no rival or reorg. In the one case that we traced, the leading validator was two blocks ahead of the others, which took over a second for each.
The nodes' vote then seems to return to the last head's parent, which looked like a reorg. The coordinator now waits 3 s before it believes such a step back. That has a test, and has not been measured under load.

Equal batches of an eighth of a block were the other option. By arithmetic they stop at 53,000,000, since the eighth no longer fits.

The same packing fills [very small blocks of Ashgrove](bugs/tail-1b.md).

## Releases always win ties

In `many-updates`, the reorg left an empty head, and put six blocks' deposits back in the mempool. They took 192,000,000 of the next block's 200,000,000 gas at the going tip, and the releases lost the tie to them.
Batches of mints already tipped a wei more than the nodes suggest, and releases did so only after a full block. Now all do, which also removes a special case. It costs a wei for each unit of gas.
