# The first review of the new ends

[The new ends](new-ends.md) were read apart from their writing, for ways to break P1 to P4, to lose or strand money, to pay twice, or to stop a lane.
The review found two ways for anyone to empty a `Forwarder`. It found no way to take from an Escrow, to mint without backing, or to stop a lane, with fewer than three keys.

## What was read

- Every line of the ends, the modules, the records, the token's loops and the libraries that changed since 47ddc915, and the fixes up to 0d1f20e5.
- The old Vault and Minter beside the new, and the unchanged Escrow, Inbox, `References` and `Slot`.
- What several routes, a filler service and a gateway that charges fees will need from the contracts.

Most of the time went to deliveries, fills, onward transfers, the caps, the shared storage and the assembly.

## Findings

The first six had tests that failed before the fix, and each fix was read afterwards. A second review, made at the same time, also found the second to the fourth, and half of the sixth.

| Finding | Weight | Outcome |
| --- | --- | --- |
| Two made-up parcels, each too short for a transfer, take any dollars in a Forwarder | Critical | Fixed: [forwarder-1](bugs/forwarder-1.md) |
| Parcels that share their bytes overflow a buffer, and so choose what the Forwarder records | Critical | Fixed: [forwarder-2](bugs/forwarder-2.md) |
| A submitter's gas turns an onward burn back | Medium | Fixed: [state-gas-2](bugs/state-gas-2.md) |
| A submitter makes Amsterdam pass for Osaka, and so parks a payout | Medium | Fixed: [state-gas-3](bugs/state-gas-3.md) |
| A refund hides that a filler paid the recipient | Medium | Fixed: [fills-1](bugs/fills-1.md) |
| An onward transfer is refunded to a contract's address, or to zero | Medium | Fixed: [onward-1](bugs/onward-1.md) |
| No move could replace a Forwarder, so a bug in one would have been permanent | Design | A successor now needs a Forwarder, and not the same one |
| A Forwarder with another token would strand every onward burn | Low | `Payouts` refuses it as it is deployed |
| A reorg lowers a deposit's number, and a fill lands after its delivery. The filler loses | Low | A filler may name any lower number, as `IFilling` now says |
| Three keys use up a fill with a forged entry of one unit | Low | Accepted, and in SECURITY.md. To check an entry against its lot, every delivery would have to carry the lot's payments |

`review/FillersRisks.t.sol` shows the last two. It also has the one case of fills that had no test: a deposit that a repair delivers again.

Both critical bugs were in the one function that copies a caller's bytes into a buffer without bounds. The other uses of `Words.buffer` were then checked one by one.
The earlier tests offered forged parcels only at full length, and an ABI encoder never makes offsets overlap.

**A miss.** This review took `Forwarder._deposit` to be safe from a hostile second route. The second review showed that such a route could have a delivery refill the Forwarder in the middle of the call. `hold` now refuses that.
It also found that the guardian could not pause, and that a stranger could expire a fast sender's orders.

### For the services

- An instant payment uses no row, so a payroll's rows must go as deposits.
- `deploy` must list the modules and records among the `helpers`, or they are no dead ends.
- Onward burns with alternating chain IDs take 73 bytes an entry at the Vault, where the most was 55. The bound on `checkpoint_size` must allow for that. The default of 256 does.
- `Filled` has no sender or amount, and no link to a filler's earlier fills. A filler without its disk must scan the logs of the longest lifetime, and read its own transactions.
- A Forwarder keeps no total of what is waiting. A monitor can check its balance only against the parcels that it has followed.

### Suspected, and sound

| Suspicion | Why not |
| --- | --- |
| Two modules use one slot | Only the delivery module declares storage, transient or not, beyond `Core`. The others' transient slots are hashes |
| A submitter's table reaches the Forwarder's row | That row is added after the releases have been checked against the table's length |
| A wind-down pays the Forwarder less than its parcels hold | Its row is rounded so that its share is the sum of the entries' shares |
| A packed burn's row changes what an old token does | The token of 47ddc915 reads only a debit's owner, amount and last 32 bits |
| A lot is delivered under another lot's terms | The header has 200 bits of their hash |
| A first end can still send after its handover | Every new way to send checks the phase |

## Random runs on two routes

`invariant/Routes.t.sol` keeps books of two routes with one dollar. After each step it compares balances, debts and outboxes with them, and each step compares the fills and parcels that it touched.
Its actions are fast deposits, fills that race and lie, orders that are late, repeated or unfunded, rows, onward burns, deliveries cut anywhere, forged parcels, refusals, voids, moves and a wind-down.
Each action says beforehand whether its call must go through, or with which error it must fail. Every run must then drain, and leave both Forwarders empty.

- **The admin's notices are given in the past.** A timelock of two days would otherwise expire every deposit and parcel, and no fill would ever meet a move or a void.
- **An account is refused for one call at a time.** That reaches the same code, and the books need no list.
- **A reorg is a fill of a lot that has not been deposited.** Brindle sees no more of one than that.

A search of 500 runs, 40,000 steps, with another seed found nothing more. The runs were written after the reading, so they can claim none of its findings.

### Do they catch bugs by luck?

Each of 18 planted bugs was tried on 20 separate runs of 80 steps. CI makes 10 runs for each invariant, with a fixed seed.

| Invariant | Bugs | Runs of 20 that caught the hardest | That bug |
| --- | --: | --: | --- |
| Fills | 6 | 13 | one filler gets another's repayment |
| Fees | 3 | 17 | a fee that cannot be paid stops other orders |
| Rows | 3 | 19 | all three alike |
| Onward | 4 | 18 | a transfer is given back twice, or lost when it is passed over |
| Routes | 2 | 20 | both |

At 13 in 20, another seed would miss a bug about once in 36,000 times. The first version made 6 runs, and would have missed it once in 540.

The runs add 20 s of one core to `forge test`, and as much to the run that `scripts/mutate --bugs` makes without a bug. The 18 bugs took about a minute, four at a time, on a busy machine.

## Not covered

- The random runs use two of the three lanes, the bridge's own token, no native fees and no stolen keys, and never reach a cap. They check only what each delivery spends of one. The older runs have the caps and the thief, with plain transfers.
- Both routes in the runs have the same chain ID, and each knows the other by it. Nothing here had three routes.
- Foundry has no Amsterdam, so state gas was tried only in `lab/gas`, at the amounts that those tests name.
- The new features were not run on the tokens of 47ddc915, 530cbd75 or version 1. How they take a packed burn was only read.
- A token that starts to take a fee would leave a Forwarder short, and its last parcels unpaid until someone made up the difference. That was reasoned, and not tried.
- The compiler's output, the Go code that deploys and verifies the parts, and the Promela model were not read.
