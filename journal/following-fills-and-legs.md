# Following fills, second legs and routes

**The problem.** A fast deposit pays its recipient before it ends, and ends by paying somebody else. An onward transfer ends on another route. Old receivers credit `amount` to `recipient` at `minted` or `released`.

## New ends, and no new kinds

Ending a filled deposit as `minted` would have made an old receiver credit the fee too. Ending an onward burn as `released` would have credited dollars that nobody got.
So they end as `repaid` and `arrived`, which an old receiver does not credit, and the kinds stay `deposit` and `burn`. For the same reason a webhook gets only the first route unless it lists others.

## Joined on request

Brindle takes a fill for any lot, true or not, and either ledger can reorg by itself. Writing a fill into its deposit's row would have needed undoing from both sides.
Fills are stored by themselves and joined by lot at each look-up. The two legs of an onward transfer are joined in the same way, by the forwarding transaction, so no route ever writes to another's index.
Equal transfers of one transaction are told apart by their order, which one lane keeps.

A delivery's event waits until its source shows the entry. A fill's cannot, because anyone could then hold up a ledger's events with a fill of nothing.
A fill which is indexed before its deposit [is announced at the delivery](bugs/late-fill-1.md).

An onward transfer has one `final`, on the route where it ends. A second one on the first route would have belonged to no block of that route's ledgers, so the rules for reorgs could not have voided it.

## Statements

A recipient's balance rises at the fill, so the statement counts it then. The deposit may come later, as after a reorg, which would change a final statement.
A fill therefore counts only if its deposit is stamped within 180 s after it, and is otherwise among the outside transfers. What a filler pays is outside too, since it may pay for deposits that never come.

## One index for each route

One set of tables with a route's column would have let one route's flood hold the writer of all. Each route has its own SQLite file or PostgreSQL tables, connections and limits.
The first route's are the old ones, so an old index opens as it is, after a migration that adds three tables and a column.

## Left undone

Fills, fees and the Forwarder's logs have no running total in the contracts' state, so only the agreement of the nodes shows that none is missing.
They also have no chunks, so a block with too many of them [is read from its receipts](bugs/index-flood-1.md).
