# What the monitor takes for proof

## The problem
The monitor's first rule was that a delivery is wrong if the source has a later block at which its entries are not final.
A review showed that this rule was both too eager and too easy to get around.

- It paused an honest bridge after a reorg to a shorter branch, with the monitor's node 5 s behind. The simulation had found
  this too, and we had excused it.
- It paused an honest bridge after a sequencer's 60 s stall, because the catch-up blocks carry old timestamps.
- After one failed log lookup it skipped every later claim in the lane. Following a block too large to read, three keys
  minted 14,400,000 in 72 s and nothing paused.

## Missing or different is proof
An honest delivery holds only final entries, and no assumed reorg removes a final entry. So every source block built after
the delivery contains those entries, on whichever branch it is. A reorg can change only how many confirmations they have.
The old rule never compared entries that were not final, because it did not need to. The new rule does, at the same block,
so a forgery is paused at the same moment as before. `TestTimeToPauseAtEveryPhase` passes unchanged.

## Early is proof only sometimes
This leaves a true entry with too few confirmations. It takes nothing, but it shows that three signers broke the rule.

| Option | Outcome |
| --- | --- |
| Never pause for it | Sound, but a deposit minted on its first confirmation would only raise an alert |
| Allow for the deepest assumed reorg, counted in blocks | Seven blocks replaced by one leave a final lane 0 entry with two confirmations. That is also what a deposit minted on its first confirmation has at the next block, so lane 0 could almost never be convicted |
| Also ask whether the lost blocks could have been built in the time (chosen) | That mint came 3 s after its deposit's block. Seven more blocks need at least 7 s, so it is proof |
| Infer the block time from recent headers | It would convict more on a ledger with slots, but it is a guess about a branch that the monitor never saw |

These were compared by reasoning, and only the third was built. The block time is the setting `min_block_time`. Its default
of 1 s is all that go-ethereum guarantees. The test applies on top of the old rule, so a wrong setting matters only during a
real reorg to a shorter branch.

The default has a price. A true lane 0 deposit that is minted more than about 6 s after its block, or a checkpoint a few
blocks early that moves no money, used to pause the bridge and now raises `suspicious`. With `min_block_time = "12s"` both
pause as before, and `TestShorterBranchPausesNothing` passes with either value.

That price was too high, and Ashgrove's default is now 12 s: see [monitor-2](bugs/monitor-2.md).

## The past cannot be dated
The review of past deliveries has only the destination's timestamps to go by. After a stall of 84 s, a sequencer's first
catch-up block holds an honest mint that looks exactly like one made on the first confirmation. We looked for an order of events
that needs no clock: a release on Ashgrove shows that Brindle's earlier blocks existed. But a reorg can move that release
seven blocks back, which is all of lane 0's wait. So the review only alerts, unless the operator states a bound in
`max_backdating`. Forgeries are unaffected, since the cursor's hash keeps them for good.

Signers now wait out a stall of Brindle, which dates a mint after all: see [monitor-5](bugs/monitor-5.md).

## Without logs
A step now judges the states that it has read and sends any pause, and only then looks anything up. Removing the early return
was not enough, for three reasons.

1. A thief can stay *inside* the unreadable block. 72,000 deposits of a dollar are 72,000 numbers, each good for 1,000. So the
   monitor compares value too: a cursor cannot have consumed more than the source had queued by the end of that block. A repair
   can add value that lies ahead of the cursor, so after one the comparison waits until the two sums have met again.
2. A pruned node soon forgets where that block ended, and later deposits would then cover the theft. The monitor keeps the
   outbox's tallies for 4,096 heads, which it had read anyway. They also give the hash at each block's end.
3. Claims that cannot be looked up would fill the queue of 512, and newer ones would be dropped before a later block could
   convict them. Such a claim is now dropped once the cursor has passed it.

What remains is a thief who diverts the unreadable block's own value and stops short of its end. Nothing in the state shows
that. The monitor reports itself blind, and the next delivery that reaches the block's end convicts.

## An option not taken
No reorg is assumed to be as deep as lane 0's eight confirmations, so a conflict with any entry that deep could pause at once,
even in lanes that wait for 16 or 32. That would stop large forged mints without waiting up to 12 s for Ashgrove's next block.
But P1 holds for lane 2 through a reorg of 20 blocks, and a monitor whose node stayed on the old branch would then pause a
bridge that was right.
