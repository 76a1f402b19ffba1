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

## Measured

One route, one replica on SQLite and one node for each ledger, with blocks of 4 s and 1 s. A quarter of the small deposits were fast. Each figure is
of 50 s of one run, with both versions side by side on four cores of a busy machine.

| Payments a second | Requests to nodes a second: 0.4.0 | Now | Cores: 0.4.0 | Now | Resident memory: 0.4.0 | Now |
| --- | --: | --: | --: | --: | --: | --: |
| 100 + 100 | 227 | 112 | 0.56 | 0.55 | 267 MB | 269 MB |
| 400 + 400 | 240 | 110 | 0.62 | 0.63 | 409 MB | 474 MB |

In a test with 80 payments of four kinds, 30 blocks took 274 log queries before, and now take one each. The processor gains nothing at these rates,
since describing payments was only 7% of the replica's time. Nothing was measured at the target's load, or on separate machines.

## Leases

One replica used to take every route's lease. Now a replica leaves a vacant lease to others for 0.3 s for each route that it leads, up to a second.
That alone does not help after a restart, when the leases are taken. So a replica that has led two routes fewer than another for 30 s asks for one,
and the holder resigns. The holder cannot decide that itself, since the database lists no replicas. One that has had to give up a lease
asks for none for half an hour, or a replica with a broken hook would keep taking the route back.

It costs up to a second more for a failover, and a change of leader for each route that moves.

## What is left

**The leader still makes about 90 requests for each block, and not a few.** With three routes and three nodes for each ledger, that is about 1,000 a second
over all leaders, against a target of 300. A count by caller, at 400 + 400 and before the last links were kept for a block, gave:

| Requests a second | For |
| --: | --- |
| 1.2 | The logs of new blocks, which is all that following asks |
| 11 | The `Tracker`'s heads and states. It polls each ledger five times a second |
| 20 | Judging payments before they are sealed. This part grows with the number of senders |
| 13 | Sending orders |
| 12 | Sending the treasury's batches |
| 11 | Finding the last final link, and comparing it with the database |

About a third of them ask for a head or a header, and six callers each read the same block's state. One shared view of each block, moved on by the nodes'
subscriptions, would remove most of those.

- **Looks at batches remain,** from the database and the window. So do the searches, which the client needs: the leader falls back on them for refunds, debts
  and repairs that are older than the window, and for an inherited deposit whose fill is before the cursor and was never stored.
- **An onward payment** still costs requests at each look once it has reached the Forwarder, and its second leg is read as the client reads it.
- **The API's index** shares `gather` and the decoding with the gateway, but still reads blocks with its own loop.
