# The gateway reads each block once

**Problem.** The leader of 0.4.0 asked the nodes about each batch whenever something in it had moved: for its references, its entries, each
lot's fill and its deliveries. At 1,500 + 1,500 payments a second that made 3,390 requests and 142 MB a second. Several of those were
searches backwards from a head, so a leader that fell behind [fell further](bugs/full-1.md).

## Options

| Option | Why not, or why |
| --- | --- |
| Run the API's index inside the gateway | It writes rows for every entry of every sender, to a database whose commits are the gateway's bottleneck. It also starts at the bridge's first block |
| Turn each log into a change of a payment, with no look at its batch | That is a second description of a transfer's life beside `gather.Describe`. Refunds, debts, repairs and onward transfers would need their own cases, or the old way as well |
| Answer the old searches from a cache of log queries | The calls for state remain, one for each lot and batch, and a search still leaves the cache at its first wide range |
| Keep the recent blocks' logs in memory, and let `gather.Describe` read those | **Built.** One description serves the client, the API and the gateway, and a block costs one query |

## The design

`following.Forward` reads a ledger's new blocks into a **window**: one query, by the block's hash, for the events that concern transfers. The
logs must continue each lane, and add up to the counts in that block's state. So a payment that the window lacks is in no block, and no call
has to confirm that. A reorg cuts the window back, and a repair empties it.

A `Watch` still says when a batch may have changed: by a lane's cursor, by a height, and now by a fill. The leader then reads the batch from
the database, describes its members from the window, and stores the news. That makes no request.

Every two seconds the leader stores a **cursor**: the final blocks with which all stored progress agrees. A new leader reads on from there.
For what happened before the cursor, a payment's progress names the blocks of its entry, its fill and its delivery, and only those are read.

No answer depends on the window having a block. If a block cannot be read three times, for example because it is larger than a provider
allows, the window starts again after it, and its payments are read in chunks as the client reads them.

The window holds logs as they were logged. By their structs' sizes, a payment's decoded entry and delivery take about 480 bytes, against 50 to 100.

Sealing goes by the newest heads and by the carriers, and never by the window.
