# The ends after 0.4.0

**The problem.** Several bugs of 0.4.0 lie in its contracts. Users pay for every move, so all of them are fixed in one. The Escrow, the Inbox, `References` and the token stay, byte for byte.

**State.** The contracts are built and tested, and are not in service. Each change needs the programs to follow, so they are kept as patches in [wip/contracts](../wip/contracts/README.md), which lists what is left.
0.4.0's code is in `contracts/bindings/ba396d73`, and Go tests deploy it as `bridge.ReleaseBa396d73`.

| Bug | Change | Contracts |
| --- | --- | --- |
| [known-104](bugs/known-104.md), which [dash-1](bugs/dash-1.md) leaves | 1. A filled deposit is refunded to its filler | `Mints` |
| [refill-speed-3](bugs/refill-speed-3.md), [refill-speed-4](bugs/refill-speed-4.md), [known-110](bugs/known-110.md) | 2. A fill belongs to its payment | `Filling`, `Mints`, `DepositBatches`, `DepositOrders` |
| [known-101b](bugs/known-101b.md), which is what known-101 and purse-20 leave | 3. A row is a text and a recipient | a new `Rows` |
| [known-117](bugs/known-117.md), [keel-1b](bugs/keel-1b.md), [keel-1c](bugs/keel-1c.md), [loose-8](bugs/loose-8.md) | 4. The Forwarder has limits | a new `Forwarder` |

[forged-lot](bugs/forged-lot.md) needs no change: readers take any 64 bytes as a lot. Gas is from `go run -C lab ./gas -mix`, with the stand-in dollar.

## 1. A filled deposit is refunded to its filler

| Option | Verdict |
| --- | --- |
| Mint it to the filler whatever its deadline | An expired deposit spends no daily cap, and the cap is charged before fills are read. Three keys could fill their own lots and mint outside the cap. It also cannot serve a wind-down, a token without room, or a refused filler |
| Leave the refund, and have the filler keep out of danger | A sender can spend the cap after the fill |
| **Address the refund to the filler** | Chosen. One rule covers every case, and the caps count what they did before |

The Minter logs `RefundedToFiller` in place of `NotRepaid`, since readers meet both in one history. It applies to the open fills of 0.4.0 too.

**Cost.** A refund takes 16,987 gas in place of 16,736. The filler gets dollars on Ashgrove, and must deposit them again. A filler that is a contract needs the same address there.

## 2. A fill belongs to its payment

A payment's ID is a hash of its sender, reference, recipient and amount. The fill's fee, time and block are stored beside its filler, so the ID alone finds all of it.

| Gas for a fill and its repayment, among 288 (96 under Amsterdam) | Osaka | Amsterdam | Repaid in another batch | Found from the payment |
| --- | --: | --: | --- | --- |
| 0.4.0: a record for each lot | 10,874 | 21,244 | no | no |
| [Lots, and a log for each payment](lots-and-logs.patch) | 13,668 | 24,038 | no | by searching logs |
| **A record for each payment** (chosen) | 44,532 | 147,374 | yes | in one call |

It was to be chosen unless the target's load, with a quarter of deposits fast, no longer fitted the blocks. These figures are worked out from the receipts above. No network has run it.

| Millions of gas a second | Blocks hold | 0.4.0 | Lots and logs | Each payment |
| --- | --: | --: | --: | --: |
| Brindle in `routes-half-hour`: Osaka, 800 each way | 60 | 18.8 | 19.3 | 25.5 |
| Cedar, if it had fills: Amsterdam, 500 | 80 | 20.1 | 20.5 | 35.9 |
| Dunlin: Osaka, 200 | 30 | 4.7 | 4.8 | 6.4 |
| All 1,500 on one ledger under Osaka | 60 | 35.2 | 36.2 | 47.8 |
| All 1,500 on one ledger under Amsterdam | 60 | 60.4 | 61.5 | 107.7 |

The last row is not the target, and fits under no design. The new slot is paid in the fill, so the Minter's one delivery a block grows little: a repayment costs 7,821, where a mint costs 8,389.

**How the Minter learns a reference.** An entry has no room for one. A lot's ID is now the hash of its first reference and its offer, and a delivery's table gives those two words as a second row.
Entries, `Offered` and `deliverLots` keep their forms. The first byte of a lot's terms tells a new lot from one of 0.4.0, whose open fills are still repaid.

| Other choices | Why |
| --- | --- |
| `Fills` stays, with a payment's ID as its key | No record has to be carried over. A new one that took a whole lot in one call would save a call for each payment, twice. That was not built |
| The offer is not in the ID | A program finds the fill without knowing what fee it had offered. The delivery compares the fill's fee and time with the offer, and a fill outside it is a gift |
| The recipient and the amount are in the ID | Otherwise a stranger could block every fill by paying one unit |
| A payment with a text is a lot of its own | Rows of the table stay 64 bytes. A fast payroll's row costs 62,575 on Ashgrove in place of 48,117 (238,740 and 224,282 under Amsterdam) |
| *Not built:* every payment a lot of its own | The Minter would need no change. But each would cost Ashgrove about 14,000 gas, as a text now does, in place of 1,116 |
| `fill` is now `fillPayments` | A filler of 0.4.0 would otherwise pay lots that never repay it |
| A filler may leave out any payment | That no longer keeps another filler out, so the check for refusals is gone |

**A wrong guess.** Payments and 0.4.0's lots first shared the keys of `Fills`. Three keys could then forge an old lot whose ID was a payment's, and clear that fill with entries of one unit.
A payment's ID now begins with ten zero bytes, and such a lot takes nothing.

**Cost.** A fill costs its filler four times the gas under Osaka, and seven and a half times under Amsterdam. The costliest checkpoint, with an issuer's token under Osaka, needs 15,609,661 gas in place of 14,498,278.

**What it does not cover.** A payment that is sent again as a plain deposit, with a lower fee, or under another reference is not matched with its fill. The gateway draws new references when it regroups, so it must keep a fast payment's.

## 3. A row is a text and a recipient

`Rows` stores the amount, and another amount reverts with `RowConflict`. `record` lets a payer note a row that it has paid by hand. The contract checks that the payer has paid that text, and a reader checks the rest.

The new `Rows` asks 0.4.0's about each row. That one can answer only for the amount that was paid, so a corrected amount meets an old row only once its payer has called `record`.

**Cost.** 719 gas a row, and a read of the old record on a bridge that has moved, which was not measured. A stranger who knows a text and its recipient can now use the row up with one dollar.
No ledger can tell that from a corrected amount. The row is then held up, and is not paid twice.

**A refunded row stays used** ([loose-7](bugs/loose-7.md)). Neither way to free it was built:

| Option | Verdict |
| --- | --- |
| The Vault frees the row when it delivers the refund | A refund names only an entry's number, so each row needs a second slot. Three keys could then free any row |
| The Vault marks each refund, and `Rows` looks for the mark | A refund to a filler has paid the recipient, so the mark needs its payee: a slot for each refund, where a release costs 488 gas. A backlog that expires would hold up all releases |
| **All payers go on to one agreed text** | Chosen. It needs no contract, so it also works on 0.4.0's |

## 4. The Forwarder

- **Each connection has a limit a minute,** in transfers and in value, which `setRoutes` sets with the route. `forward` reverts beyond it. What cannot go on within its hour goes back.
  The patch gives a connection 3,000 transfers and 1,000,000 dollars. The target has 1,200 transfers.
- **The caller chooses each parcel's transfers.** If the contract took them in order until the limit, large transfers to a dead end would hide those behind them. Only what goes on spends the limit.
- **A parcel of which nothing went on is not logged,** and a parcel's bits are read once. The second Vault's list must now ascend, or it could have another transfer put back than the one that it left.
- **A move could always replace the Forwarder.** Only the programs refuse that. Each Forwarder gives back its own parcels.

**Cost.** 14 gas a transfer among 1,500, and 12,377 for one alone (26,485 under Amsterdam). Onward transfers beyond a limit wait.

The limit binds only a Forwarder. Anyone can still fill a route's blocks with deposits of their own dollars.
