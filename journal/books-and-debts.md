# Books, debts and a shared loss

**Problem.** A resume could leave damage in place, so the monitor had to guess what the admin had forgiven. Debts were one sum for each creditor, so three programs replayed history to guess which payout a payment
or a strike had ended. A loss fell on whoever left last.

**`booked` is derived.** A counter in the escrow would cost each deposit a call and a write, about 7,600 gas or 12% of a plain one. The outbox sums the deposits already, so the escrow stores only the rest.
The mint does the same with the value that the inbox has carried out, which a repair does not change.
The sum can be negative, because a forged payout can take gifts. The first `refill(amount)` then booked less than it said, so it now names the total.

**`cures` is not the epoch.** The plan was that a refill raises the epoch. But a refill is immediate, and a new epoch voids signatures and wakes signers that have halted over a deep reorg, which takes a timelock today.
Every reader also takes an epoch to have a repair's plan. So the custodian counts its own corrections, and `cures` is that count plus the epoch.

**Debts by position.**

| Option | Gas for each parked entry | Says which entry was paid |
| --- | --- | --- |
| A sum for each creditor, as in version 1 | one log | no |
| A slot for each entry | 22,100 more. A blocked partner has 180 entries in a block at peak | yes |
| A line for each creditor, with the position in the log, and a slot for each strike | one log, one word longer | yes |

With one partner in 20 blocked, a release costs 1,184 gas on average in a delivery of 3,600. A payment stops at the next strike, so that its gas has a bound however many there are.
A struck range that turns out to be true is owed again at the end of the line. Dropping that was considered, but the only other way to pay it is to rewind the cursor and void everything since.

**The wind-down** has a fixed ratio. The prototype paid `amount * balance / claims` and lowered both as it went, so a gift or a theft changed what later holders got. With a fixed ratio, shares differ by under one
base unit for each transfer of the token. `shareLoss` is timelocked by itself, which makes a wind-down take two timelocks. Without that, the admin and a quorum could set the ratio at once, to nothing or to par.
The escrow can check only that the total covers its own debts. The rest is the quorum's word, and the monitor checks it against both ledgers.
