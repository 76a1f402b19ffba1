# The gateway's statement

## The problem

A company needs its treasury's day, with its own references, the gas and the float. The gateway recorded no gas and no past balance. It deleted a payment
24 hours after its end, so a sum over yesterday's payments would have been short at any time after midnight.

## What was chosen

Only the chosen designs were built. The others were set aside for the reason given.

| For the payments | |
| --- | --- |
| Sum the payments when asked | The work grows with the payments, of which a day of peak has 52 million, and the sums go when the payments do |
| Add to daily totals as statuses change | Every reorg needs an exact undo, and the day is fixed to one time zone |
| **Keep each batch's sums by block, rewritten in the commit that changes the batch** | Chosen. A reorg or a second leader cannot make them disagree with the payments, and they are small enough to keep for 100 days |

References need the payments, so the default retention rose from 24 to 50 hours, which doubles the disk. A period before what is kept is refused.

| For the gas | |
| --- | --- |
| The receipts of the payments' transactions | That misses allowances, reverted transactions and a deposed leader's duplicates |
| Store each hash before it is sent | That adds a commit to every send and every fee bump |
| The fall of the coin balance in each block | A top-up hides that block's gas, and nodes drop the state within minutes |
| **Read each final block, and the receipts of the accounts' transactions** | Chosen. It needs no old state. The nonce at the head shows when no block needs reading |

A stored status says nothing about how current it is: after a failover, a batch can be `sending` although it was delivered long ago. So the leader reports
the final blocks with which every open batch agrees, and a statement stops there. It stops at one time on both ledgers, or a payment could be delivered before it was sent.

A payroll that is run again after its keys have expired makes new payments, which the ledger shows as paid already. Their sums would have been added to the first day a second time,
so a batch that needs no sending has none. Payments that a recovery finds do count, because the database lost their first record.

The gateway sees only a debt's present state, and may be down from its start to its payment. A debt therefore stays in flight until it is paid, which is also when the token logs it.

## Checked

The package's main test compares every 7 s window, and statements taken on the way, with the tokens' events and the accounts' state, through refunds, debts, reorgs and two failovers.
Two runs of real processes were compared with every receipt of both ledgers: 1,473 payments with the leader killed, and 72,305 at peak. Tokens and gas were equal, to the wei.
The first such run found that the export panicked behind the gateway's own middleware, which no unit test had gone through.

## Measured

`go test ./internal/services/gateway/statement -run '^$' -bench Million -benchtime 1x` stores a million payments in SQLite, in batches of 200, and asks no real node.
On 16 cores that other work had overloaded, the sums took 12 to 17 ms in three runs. Exporting the million lines took 11 s as CSV and 11 s as JSON, in one run.
That is over the 5 s that a statement should take. [The review](webhooks-and-statement-review.md) has the profile and the cure.
