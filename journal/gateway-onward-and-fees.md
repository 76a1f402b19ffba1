# Onward payments and fees in the gateway

## The problem

A payment was one transfer on one route. An onward one is a burn, a wait in the Forwarder and a deposit on another route, and its end is on a ledger that its route does not have.
A customer's order can also carry a fee, which the company must be able to count as revenue.

## One payment, or two

| Option | Why not, or why |
| --- | --- |
| A second payment on the second route, linked to the first | Two routes' stores and leases would share one payment's end, and a recovery would have to find the link again. Two IDs would reach the company |
| New statuses for the second leg | Every client's switch would have to learn them, and none differs from `sent` in what the company may do |
| **The first route follows both legs** | The engine's `Tracker` described both already. The state machine gained no state and no event: `ProgressOf` reads the last leg, and `Seen` carries it |

A member of a batch now records its last ledger. Without that, a customer could sign one number twice, once onward and once not, and the gateway would show the other's transfer as its own.
A recovery reads the last ledger from the burn, so a lost key cannot be used again for the same recipient on another ledger. A payment that makes an erased one good must copy it too, which the first version forgot.

## A dead last ledger

Each visit of a batch looked at the last ledger for itself, and waited up to 3 s. At one batch a second and a visit for each block of Ashgrove, ten minutes of an outage are 600 batches,
or 150 s of waiting a second, against 16 visitors that the route's plain payments need too. That is arithmetic, and was not measured.
So one look serves all visits for 500 ms, a failed one for 5 s, and batches with an onward member in a block have visitors of their own.

A payment of the treasury first failed if its second route was only paused. The gateway's simulation called that a payment lost to another route's trouble, and it now waits as `onward_paused`.
So does an order. It first gave way to its sender's later numbers, which a pause of seconds could then end for good. It keeps its place, which delays only that sender, and a cancellation frees it.

A failed look is no news about the payment. It keeps its status and gets the reason `route`, since going back from `delivered` to `sent` would be an event that says something false.

## When an end counts in a statement

A statement is cut by the blocks of its route's two ledgers, and must not change once it is final. A mint on the last ledger is in neither.

| Date | Result |
| --- | --- |
| The block of the forwarding | The payment is in flight when that block becomes final, and would later be delivered in it |
| **The block of Ashgrove at which the gateway saw the mint final** | It is later than all that is booked. A voided payment is dated so too |

A refund is in a block of Ashgrove, and counts there, so that the treasury's balance ties out. After the last ledger was unread it counts when it was seen, since its own block may be booked.

## Fees

- **The collector is the treasury.** A setting for another address would put revenue outside the books that a statement ties to the ledgers.
- **Revenue is read from the ledger.** The first idea was to count the order's fee once it succeeds. But its signer can have the same reference make the same transfer without the fee, and the payment then succeeds all the same.
  So `fee_paid` comes from `FeesPaid`, at one request for each block that has such orders.
- **A quote is not stored or signed.** It is the schedule applied to an amount, so any replica gives the same one. An order that was accepted stays so when the schedule changes.
- **The web app does the arithmetic itself,** from the schedule in the public terms, so that it shows the fee as the amount is typed, and "Max" can leave room for it.
