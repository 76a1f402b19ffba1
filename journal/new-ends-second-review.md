# The second review of the new ends

A reader who had not written [the new ends](new-ends.md), and had not seen the first review's findings, read them for ways to break P1 to P4, to lose, strand or repeat a payment, or to stop a lane.
Findings 1 to 8 each came with a test that failed. No bridge had the optional parts yet, so only findings 2 and 7 concern code that `deploy` creates.

## What was read

Every contract and library that changed since 47ddc915, with the Escrow, the Inbox and `References` beside them; `deploy`'s verification; and each fix.
The assembly of `PackedBurns`, `Spooling`, `TokenLoops` and `HotLoops` was checked offset by offset.

## Findings

| | Finding | Outcome |
| --- | --- | --- |
| 1 | **Anyone could take all that the Forwarder held.** Its buffer was sized by the calldata, but parcels can point at the same bytes. Three true parcels overflowed it, and wrote a made-up parcel into `waiting`. The test took another's 1,000 dollars | Fixed: the buffer is sized by the parcels. `fill` had the same overflow, into memory that was no longer used |
| 2 | **A submitter's gas could still turn a payout into a debt.** With most of a slot's state gas left, the probe's slot cost what it does under Osaka. It showed at 476,000 of state gas, in steps of 7,000. The existing test's steps of 50,000 passed over it | Fixed: the probe fills two slots |
| 3 | **A submitter's gas could turn onward transfers back.** An empty Forwarder is a new holder, and nothing checked why its row had failed. It showed at any state gas up to 400,000 | Fixed: that row is offered again, or the delivery reverts |
| 4 | A stranger could expire 126 of a sender's 200 orders | Fixed: [window-3](bugs/window-3.md) |
| 5 | A false second route could keep another route's dollars | Fixed: [forwarder-3](bugs/forwarder-3.md) |
| 6 | A contract's onward burn was refunded to its own address on Ashgrove, which may be nobody's | Fixed: a contract must name a refund address |
| 7 | The guardian could not pause, and `Governance` will not make it a monitor. Pausing every route with one command of the guardian's would have taken another move | Fixed |
| 8 | A stranger whose deposit of a row is refunded has its money back, and the row stays used | **Not fixed in the contracts.** See below |
| 9 | Nothing checked a Forwarder's token | Fixed |
| 10 | `burnPacked` takes no fee if it names no collector, and the sender in an onward segment's header is the submitter's choice | Both are now in the manual |
| 11 | A `DepositOrder` did not name its ledger, so with several routes a wallet showed only the Vault's address | Fixed: it signs the chain ID |

Findings 2 and 3 need Amsterdam, and were shown with a `payout_gas` of 100,000, half of the default. The first review found 1, 2, 3 and 6 too.
It also found a second theft from the Forwarder, by made-up parcels shorter than one transfer, which this review had read past.

**Rows.** A stranger's deposit is refunded if the recipient is refused, or if a pause, a spent cap or a wind-down keeps it out for 26 hours. So "only by making that very payment" holds of sending it, and not of its arrival.
Freeing the row would take a record of every refund at the Vault, and numbers that a repair can change. So payers follow the deposit, and after a refund all go on to one derived text, which is again sent once.
A payroll that took a used row for a paid one would be wrong. `testARefundedRowStaysUsedAndTheRowAfterItIsPaidOnce` pins this.

## What held

| Question | Answer |
| --- | --- |
| Can an order be replayed? | Its domain has the ledger and the end, its type is its own, and it signs the repair mark. Every form uses one window, which is in the token |
| Is a packed order good for its key's smart account? | No. It signs an owner of zero, and the full form refuses that owner |
| Can a fee be taken without its transfer, or revert another's order? | No. It follows the mint's answer for that order, and each owner's total is checked first |
| Can the Vault's own dollars or fees pay for a packed deposit? | No. It refuses itself as an owner, and counts the call's value |
| Can gas turn a mint into a refund? | No. Nothing on that path has a fixed amount of gas or catches a failure |
| Does a retired first end send anything, although the permanent contracts still trust it? | No. Every module checks the phase in the same call |
| Does `deploy` accept a false module? | No. It builds the module and compares every byte, and the end's code has the module's address |

## Against what was asked

- **`deploy` creates none of the optional parts.** A bridge that moves today needs a second move for fees, fills, rows and onward transfers, although the aim was to move once.
- A mint and a signed burn on a new bridge cost 21,752 at the time, against a target of 21,500. Fills add 137 to a mint with its own header, against 20. The other targets are met.
- The Vault and the Minter have over 4,000 bytes to spare, and so has each module.
- For routes, fast deposits and a gateway's fees, only findings 7 and 11 were missing from the contracts. With an issuer's token or that of version 1, a fee needs an allowance.

## The models

`orders.pml`, `fills.pml` and `onward.pml` in [lab/model](../lab/model/README.md) hold in 15,102, 336,733 and 24,550 states, and each of their 24 planted bugs breaks an assertion. They add about 35 s on a busy machine.
They found nothing new. Findings 1 to 3 lie below what a model sees, and finding 5 was added after it was known.

A first version took 18 s to find one planted bug, because only a delivery could show it. An assertion on the record itself finds it at once.

## Removing guards

| Files | Guards removed | Unnoticed | What followed |
| --- | --: | --: | --- |
| `Forwarder`, `Fills`, `Rows`, `Record`, `BurnOrders`, `BurnRows`, `DepositBatches`, `PackedBurns`, `LotTable`, and a part of `DepositOrders` | 144 | 24 | Only these features' tests ran. The author found the same and dealt with them, so this run was stopped and not repeated |
| `Mints`, `Payouts`, `Parking`, `Expiry`, `Dispatch` | 142 | 20 | 13 are now caught by new tests. `redundant.json` has 5 that only save gas, and 2 that only `lab/gas` can see |
| `Core`, `Endpoint`, `Burning`, `Depositing`, `BackedToken` | 90 | 0 | |
| `Delivery` | 58 | 1 | It only saves gas |

Several of the 13 guard money. Without four of them, a row that the token took when it was offered again was paid a second time. Without another, a refused filler had the filler before it both repaid and refunded.
No test noticed if a wind-down went on minting, either: each test's deposit had expired during the timelock anyway.

Foundry has no state gas, so `Parking`'s mutants were also run against `lab/gas`, where 6 of 10 survived. `Parking.t.sol` now reaches that code by making the probed slots cheap.

A later run removed 138 guards of `Filling`, `Offering`, `Spooling`, `OnwardBurns`, `OnwardDeposits`, `Module`, `Lots`, `SignedBurns`, `Claims` and `Shares`, and of the lines of `Mints` and `Delivery` that had changed. Four went unnoticed, and each now has a test.
Two mattered: without one a fast deposit spent the daily cap by its header's hash, and without the other it would have been refunded from 26 hours after a move.

A last run removed 202 guards of `Outbox`, `Controls`, `Settings`, `Vault`, `Minter`, `Burning`, `Fills` and `TokenLoops`. One went unnoticed, and it only saves gas. `Wire` and `Words` have none that the tool can remove.
The tool removes nothing inside assembly, so it says nothing of the loops.

One run was thrown away. After a filtered build through a wrapper that compiles in parallel, `forge test` ran 80 tests in place of about 680 and said nothing, so even the check of signatures seemed to be spare.

## Not covered

- The models have no rows, no caps and no lying signers, and only two entries each.
- The drills of moves from 47ddc915 and 530cbd75 pass, with 602 transfers each. They move to ends without the optional parts.
- `deploy` cannot verify the optional parts, since it does not create them. A Forwarder's first routes are in storage, so it will have to compare the creation too.
- No real wallet showed the new types.
- Amsterdam is as this version of go-ethereum has it. A change to how a failed call gives back state gas would need `Parking` read again.
