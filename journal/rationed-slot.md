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

**Not shown.** The test has no network delay and no fees. The rule is in a contract of its own, so that another can take its place if it fails the simulation's rivals.
