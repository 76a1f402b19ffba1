# Two reviews of the next contracts

**Problem.** The new contracts are permanent, and only their author had read them. Two independent reviews tried to steal, to be paid twice and to freeze a lane. One took the money's path, and one took roles and incidents.
Each wrote a test that showed each defect, and checked the fixes afterwards. Neither found a theft on a new bridge that was wired correctly.

Nearly every finding was about wiring, a move, or a fact that no log led to. Of these defects, writing 433 unit tests had shown only that a refill could book too little.

| The money's path | Fix |
| --- | --- |
| A Minter accepted `References` that did not share its windows, and then paid each signed burn twice | The constructors check the wiring |
| A reference that version 1 had paid was paid again if it began with 0xff and zeros | A marker that nobody chose by chance |
| With a checkpoint of over 4,096 recipients, no table could fold it, and the lane froze | The Vault's checkpoint size has that bound |
| One burn to a blocked address took a delivery of 18,000 from 8.7 to 15.1 million gas | A loop in assembly, which leaves 10.2 million |
| Where a checkpoint did not fit a transaction, every delivery was short, and the rate fell to a fifth | Half a checkpoint is full |
| A stranger could hold the Minter to 1,240 mints a second | A coordinator can reserve turns in a row |
| Looking up a number that was used late took up to 540,000 gas | A bitmap of where each use starts |
| A successor with fresh references or a fresh custodian could never hand over again | Its constructor requires its predecessor's |

| Roles and incidents | Fix |
| --- | --- |
| A move dropped the confirmations, the terms and the record of pauses | The successor copies them |
| A pause of a retired end succeeded, and stopped nothing | It reverts |
| The status of a retired or waiting end showed cursors ahead of the outbox, which looks like a forgery | `Reader` starts from the inbox, and checkpoints are signed in its domain |
| After one ledger had moved, a deposit of one dollar voided the other's endorsements | A handover names no hashes, and needs no closing |
| Other lane limits, or inherited caps below the largest transfer, froze a lane | A successor keeps the limits. Inherited caps are raised to fit |
| Version 1 accepted the new Vault as its successor, where dollars could be lost, and accepted references that knew nothing of its own | An end has no `token()`, and the heir checks its wiring |
| A takeover dropped the pause and the payout rules | Both carry over |
| A stolen admin key could book the slot's turns for 13 hours | `reserve` looks 9 turns ahead |
| No state led to a refill, a strike or an earlier ratio | `correctedAt`, and a pointer in each log to the one before |
| A refill could book less than it logged, and was not idempotent | It names the total |

**A fix that made a limit.** Without the closed phase, the old Minter takes burns after the Vault has moved, and does not know the new Vault as a dead end. So the Minter must move first. The commands have to enforce that.

**Left as it is.** The reviewers measured cases that cost over 3% more gas than in version 1 ([permanent-contracts.md](permanent-contracts.md)). They also questioned the shortcut by which permanent contracts know their
first end without reading storage. It is safe only because a retired end refuses every transfer, which a test checks, and without it a single burn would miss the 3%.
The limits that they listed are in [docs/limits.md](../docs/limits.md) and [the contracts' page](../contracts/README.md#limits).
