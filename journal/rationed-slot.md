# Rationing the Minter's one delivery

**Problem.** Anyone can waste the Minter's one delivery of a block. Announcements and turns answered that, caused 26 bugs, and put geth's default fee cap into an immutable contract.
A prototype let anyone make a full delivery, and rationed short ones. A rival who paid for an overload in one lane could still fill every block from that lane, and starve the others.

The Minter cannot see that a lane is waiting. These ways round that were thought through, and only the last was built:

| Option | Why not |
| --- | --- |
| A caller must rest after a row of deliveries | Two rivals take turns |
| After ten busy blocks, a lane that has not moved gets two | A rival moves it by one entry. And an honest overload loses a sixth of the blocks to an idle lane |
| A listed coordinator that loses a block gets the next | A listed rogue that comes first claims each one, so it needs a queue after all |
| A fixed rota of the listed coordinators | A rogue halves the capacity by doing nothing |
| A listed coordinator reserves a turn of 6 blocks, and keeps it only by full deliveries | Kept |

Without a rival nobody reserves, and the rule costs nothing. In `Slot.t.sol`, a stranger and a listed rogue come first in each of 120 blocks with an endless lane 1. The honest coordinator gets 114 of the blocks, or 54 if
the rogue reserves too. A rogue that reserves and idles wastes 2 blocks in 12 of a coordinator that reserves, and 2 in 6 of one that does not.

**Wrong guesses.** At first a coordinator could reserve only once its last turn was over, and a full delivery was a whole checkpoint. A review showed that a stranger could then hold the Minter to 1,240 mints a second.
It also showed that where a checkpoint does not fit a transaction, as with Circle's token and new holders, every delivery was short, and the rate fell to a fifth. Half a checkpoint is now full. And a stolen admin key could
book turns for 13 hours by listing one address after another, so `reserve` looks only 9 turns ahead.

## With the real coordinators

`lab/sim/slot_test.go` plays the earlier rivals against the Slot, at peak, with network delay, fees and geth's fee cap. Each mint now has a holder of its own, of whom 2% are new.
A stranger who could only announce now sends a single mint whenever the Slot lets it. These are the p99s of lane 0:

| Rival | Near | 500 ms away | Near, without reserving |
| --- | --: | --: | --: |
| First in every block with the least that the Slot takes, beside 800 large deposits | 7 s | 18 s | 66 s and growing |
| The same with whole checkpoints | 7 s | 15 s | |
| The least, and every holder is new | 10 s | | 84 s and growing |
| Listed, and reserves every turn that it can; every holder is new | 22 s | | |
| Takes only the blocks that a coordinator is about to use; every holder is new | 16 s, with one near | 78 s | |

So the ration alone is not enough, since 128 mints a block are under peak. With turns the tip stayed at 1 gwei in all of these. The last figure is [a limit](bugs/coordinator-31.md).

**Wrong guess: that losing a block is the only sign of a rival.** A listed rogue that held every turn made the coordinators wait politely. They lost nothing, reserved nothing, and had a p99 of 84 s.
A holder that leaves the work undone now counts as a loss.

**What it costs.** Where the source's blocks are under 5 s apart, light traffic waits up to 4 blocks for the ration. A Brindle that makes blocks only on demand needs empty transactions to pass them.
