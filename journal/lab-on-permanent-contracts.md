# The lab on the permanent contracts

## The problem
New formats and the `Slot` could weaken the lab without failing any run. An attacker whose calls all revert looks like a safe bridge,
and a checker that ignores a new field looks like an honest one.

## The attackers
| Attacker | What would have weakened it | What it does |
| --- | --- | --- |
| Thief | It is a stranger to the `Slot`, so a haul of a few large entries is a short delivery, allowed once in 12 blocks | It pads each delivery to the Minter with half a checkpoint of one-dollar entries. Unwatched, 10 of its 13 deliveries were accepted |
| Trickler | A listed coordinator's short deliveries are rationed | It uses a run's `limit` to consume one entry or exactly half a checkpoint, and reserves every turn |
| Dawdler | It would spend its share on deliveries that the `Slot` refuses | It reads the `Slot` first, and reserves too |
| Poison | The books, or a burn's missing reference, would give the node away | It alters `held` and `booked`, and logs each note again |

One guess was wrong. With the padding alone, the watched thief minted nothing. It waits until the Minter has consumed all that is final, which under light
traffic is now true in one block of five. Meanwhile its raid on the Vault had both ends paused. Once the raids opened together, it minted 5,999,256 in the same test.

## The checker
It decodes segments, tables, masks and owners by itself. Three checks became stricter, because the logs say more: an entry must be paid for by its own
owner and not merely in its transaction, a debt is followed by its position and not as a creditor's sum, and `booked` is compared with the events.
It does not follow a move or a wind-down, which no scenario can ask for.

## USDC in genesis
| Option | |
| --- | --- |
| A deployment file for each kind of network | Not built. The one constant file is used all over the lab and its tests |
| Create USDC by its own transactions, and move the proxy's account to the stand-in's address | Chosen. It is a few lines in `lab/genesis`, and the users' balances go straight into its slots 9 to 11 |

## Comparing gas with version 1
`lab/gas/measure.go` was also run on version 1's contracts, with that version's calls in place of `calls.go` and with its short entries. The result is `version1.json`.
It agrees with the six figures that version 1 committed to within 12 gas. The first attempt priced a single deposit at 118,102, because nothing had yet filled the sender's slot for references.
[docs/gas.md](../docs/gas.md) has the comparison. It showed one rise that had not been listed: a burn of a whole balance costs 8.5% more, since the token no longer clears the slot.
