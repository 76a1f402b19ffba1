# Reported faults that have no test yet

These come from the review of 0.4.0, its testers, and second readers of the fixes since. None has been fixed, and none has a test that shows it, so none has an entry in `bugs/`.
Those marked "seen" showed on the real programs. The others rest on reading, and must be reproduced first. The worst come first.

## Money

| Name | What goes wrong | What it takes |
| --- | --- | --- |
| second-1 | `trestle pay --gateway` writes `cancelled` for a row that a filler has paid and that the gateway shows as `succeeded`, and the manual then advises a new reference. `outcomeOf` asks for no fills. Seen | A reorg drops a filled batch, and the row's text is then cancelled |
| second-2 | A number in a plain series that 0.4.0 paid on a further route is paid again by a retry that names no route. So is a text that 0.4.0 paid on another route than it begins with. Seen. By reading, a gateway does the same with a text that it took before it knew that route | An upgrade or a new route, and a retry on the wrong one |
| | A gateway pays a fast order again whose fill reaches a block over 15 s after the drop is final, or if its database loses a filled, dropped batch ([the design](fills-of-dropped-deposits.md)) | A reorg, and a second fault |
| known-119 | A dropped transaction pays again after a repair, because `resume` checks neither a repair that 0.3.0 executed nor fees that changed around the reorg | Older contracts, and too deep a reorg |
| known-120 | A new key that shares 32 bits and a body with an old one is called paid, and a resent request that had failed is paid | A gateway with a past under 0.2.0, and a recovery or a deep reorg |
| loose-9 | A dropped transaction pays again if the bridge moves to the same successor, which has no fee mark | A reorg of a handover |
| [known-122](bugs/known-122.md) | Two spellings of an emoji both pay if neither is in a block yet | Plain use, but rare |
| [known-112](bugs/known-112.md) | Two clients that number one account's orders at once share a number, and equal orders are then one payment | Two programs with one account |
| [known-107](bugs/known-107.md) | A change of leader can add one send for each order that `daily_sponsored_gas` does not count. `[public_orders]` may spend the treasury's gas | An ordinary fault |
| known-116 | The monitor passes over old deliveries whose logs it cannot read, and can pause an honest bridge if `min_block_time` is wrong | Downtime, with stolen keys or a wrong setting |
| known-126 | A signer forgets a halt if its disk was full, or halts over one log that its node omits | A rare mix. Not checked against today's code |

## Delays

| Name | What goes wrong | What it takes |
| --- | --- | --- |
| [known-109](bugs/known-109.md) | Mints to new holders miss P5 when both coordinators are far from their nodes. Seen | Plain use |
| second-3 | A coordinator stops releasing if its node loses transactions for 70 s and then calls them known, since its smallest batch is never replaced. 0.4.0 does too. Seen. By reading, so do the gateway and the client | An ordinary fault |
| second-4 | A gateway shows a filled payment as `sent` until its mint, if a backend that lags gave one empty range of logs. 0.4.0 showed the fill. Seen | A balanced URL |
| second-5 | One account's slow webhook, or its `Retry-After`, holds up the pruning of all accounts' events | Plain use |
| full-2 | A page of `GET /v1/payments` timed out after a run at full size. Seen once | Millions of payments, and a backlog |
| known-125 | One node can make a service hold hundreds of megabytes | A hostile node |
| known-127 | A look-up got 503 for `node_rate` with no fault under way. Seen, and not traced | Plain use |
| known-124 | An API replica with a `retention` needs a rebuild by hand after a deep repair | Too deep a reorg |
| | The gateway's reader of blocks asks for `Forwarded` logs without a bound, as the carrier did in [keel-1](bugs/keel-1.md) | A provider's limit on logs |

## Wrong answers

| Name | What goes wrong |
| --- | --- |
| known-123 | After a recovery, a statement can omit an order without saying so, and its warning ends after 50 hours |
| crank-3 | After an upgrade from 0.2.0, a failed order that has not expired is put in doubt for a deep reorg that never was. Seen |
| known-128 | A quote says `fits` for a paid reference. If all nodes fail, the SDK passes on a liar's words |
| | Once a debt is paid, a final statement's `owed` falls, and its line changes from `owed` to `in_flight`. Seen twice |
| web-4 | Two tabs whose orders share a transaction both show the later one. Seen, as are the next four rows |
| web-7, web-8, web-12 | A search asks one route, a pasted link loses its route and can show another transfer, and a number finds nothing |
| web-10, web-11 | The filter "Delivered" leaves out filled deposits. An onward transfer is in both routes' exports with its whole amount |
| web-9, web-13, web-14 | "On its way" leaves out the Forwarder's dollars, a route without signers is only "Degraded", and a capped deposit's expected time is hidden |
| web-6, web-15 | "Send without gas" switches itself on, and several labels are wrong |
