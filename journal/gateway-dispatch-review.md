# A review of the gateway's leader

**Problem.** The sealing, sponsoring and following of payments had been read only by their author. A takeover had not been timed with a
large backlog, and the leader made 860 requests a second at 1,500 + 1,500 payments.

## Bugs

Each has a test that failed on the real contracts before its fix. None moved money wrongly.

| What happened | Cause | Fix |
| --- | --- | --- |
| An order that version 1 had paid was adopted, though no outbox could ever show it | The sponsor and the tracker each had a rule for "paid as signed" | One rule. The order fails as `reference_used` |
| Of three passed-over orders in a batch, the one that was funded last was never paid | `burnSigned` only counts its successes, so a failing order went along with each retry of another, and used up its own three | An order that was refused is tried alone first. Each order counts the nonces that carried it, in place of rounds |
| A paid debt stayed `owed` | A reorg put its payment in place of another, so the count of payments did not change | A debt's answer rests on the head |
| An order in a block was said to be `passed_over` | A reorg put it below the block from which its batch is searched, and the search read no state for six blocks | Only an order that has yet to be sent, or to be seen, skips that read |
| One batch with slow logs kept all others of its route from being followed | Visits ran in groups that waited for each other | Visits are independent, and those that sealing waits for have their own visitors |
| A denial failed an order that was paid already, during a pause or before that payment was final | The denial stood unless a trial plan adopted the order | It stands only if the trial finds the reference unused |
| An order that was paid 250 blocks after its batch cost 2,219 requests | The forward search covered 256 blocks and kept 24, so on a distant node it could time out and begin again for ever | It covers 16. The same test takes 295 |

A move of the bridge under traffic had no test, and passed the new one. We found no way round the screening hook.

## After a reorg

In a run of `gateway-failover.toml`, almost no order reached the seven blocks after a reorg of Brindle. We reproduced two causes in tests, and did not trace that run itself.
A transaction that was dropped from a block which its sender had never seen still counted as pending, so it waited three blocks or more and held up all later nonces.
Every pending transaction is now sent again as soon as the account's nonce goes back. And each batch that was falsely `passed_over`, as above, made a trial run for each of its orders.

## A takeover

These are the database reads before a new leader can seal, with 1,000,000 open members in 1,500 batches on PostgreSQL. Half are deposits that are not
final. Old and new were timed alternately, four times each, on busy shared cores. Requests to nodes are not included.

| | Before | After |
| --- | --- | --- |
| A route with nothing to send again | 1.17 to 1.41 s | 0.02 s |
| Customers' burns, with 40 batches that are not final | the same | 0.15 to 0.22 s |
| Deposits, with 500 | the same | 0.68 to 1.12 s |

The leader now lists the open batches without their members, and each carrier reads its own. Deposits could read their members only when they
must be sent again, but their blocks are 12 s apart, so that was not built.

## Requests

We counted requests by their callers over 20 s, with one in-memory node for each ledger, instant payments, and burns in all three lanes. They fell from 4,800 to 3,670.
That is one run of each.

| Change | Requests before | After |
| --- | --- | --- |
| A `Watch` has a part for each lane, and a visit reads only the lanes that have moved | 1,576 | 726 |
| A call that waits for finality reads no header if the head is the child of the last one | 273 | under 112 |

## The tests

No test of a released feature was replaced. Two new ones had been loosened while they were written.

- **The requests of an idle backlog** were allowed to be 14 more than with no backlog. The noise was the treasury's, 26 or 28 in 12 runs.
  The test now runs without a treasury, and wants the two counts equal.
- **The wait for the reason `repair`** went from 1 s to 3 s. That is right: the payments lack two confirmations, and until they have them a forgery
  looks like a node that lags. Another test shows that the reason does not come earlier.
