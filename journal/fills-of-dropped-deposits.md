# Fills of deposits that a reorg has dropped

**Problem.** On the contracts of 0.4.0, a filler is repaid only by a deposit that makes the very lot that it paid. A reorg of two blocks can drop the deposit and leave the fill.
Our programs then regrouped, queued, failed or settled those payments by what they had happened to see: [dash-6](bugs/dash-6.md), [booth-11](bugs/booth-11.md), [tally-9](bugs/tally-9.md),
[booth-15](bugs/booth-15.md), [tally-10](bugs/tally-10.md) and [booth-12](bugs/booth-12.md).

## The design

1. **A lot is on record before it is sent.** The gateway's stored batch or signed order gives its lots, since the lanes' limits never change. A payroll writes each to its archive.
2. **A lot goes again whole, or not at all** (`sending/lots.go`). That needs no answer from anybody, so a fill that is in no block yet does no harm.
3. **Its payments get another lot or an end only after `FillsOf` has answered** (`sending/dropped.go`). "Filled" needs the fill in a final block. "Not filled" needs the newest block to lack it,
   when a final block is already 15 s newer than the moment from which the deposit could not come back. Until then there is no answer.

No wait rules out a late fill, since our deposits' offers never expire. Our filler replaces a transaction after 3 s, and on Ashgrove the 15 s follow about 100 s of finality.
A fill that comes later than that is its filler's own loss, and the recipient is paid twice.

## Options

| For a filled lot that its batch cannot send | Result |
| --- | --- |
| Leave it to an operator, as 0.4.0 did if it had seen the fill | The ledgers can tell the end, and the operator was shown too little to find it |
| End it at once as `filler_not_repaid` | Right for the recipient, but a top-up that is 5 s late costs the filler the whole lot |
| Hold the chain until it can go | A cancelled text or a wind-down would stop every later deposit for good |
| Send it outside the chain | No link would log its keys, so a recovery could not find them |
| Queue its payments with their lot, for a later batch | Screening, cancellation, paging and each account's share can all split them |
| **Hold the chain for up to 30 minutes for funds or a pause, and then end it** | Chosen |

Storing each member's lot would have changed the format of batches, and the batches of 0.4.0 would still have needed theirs derived.

A payroll first halved a batch that was too large by cutting it anew. Under Amsterdam the nodes refuse such a batch only once it is signed, so the run cannot be sure that none took it.
It now sends that batch's lots one by one: 490 rows took six transactions in place of four.

## Costs

- With no fault, the gateway makes no further request. It hashes each fast batch once more for each attempt to send it.
- One payment that becomes unpayable between its plan and its block sends up to 95 others of its lot back to their queue.
- Fast payments that leave a batch, and fast orders that fail or are cancelled, wait 15 s and the destination's finality longer. They wait for as long as the destination is down.
- A filled lot without funds holds up its route's deposits for up to 30 minutes. They show `cannot_send`.

## What it does not cover

A database that loses a batch loses its lots. If a reorg has also dropped that batch after its fill, the request that is sent again pays a second time.
