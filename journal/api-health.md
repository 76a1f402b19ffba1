# Health, event IDs and voided transfers

A review found three things that the API said and that were not true. Only the chosen option was built for each.

## Health
**The problem.** With both coordinators dead and deposits stuck for 150 s, the status page was green. It judged the bridge by
the signers' own word, and the only alert about late transfers used a metric that the dead coordinators exported.

The API now measures the outcome: how long the oldest final transfer has waited. A lane is delivered in order, so that
transfer is the one after the inbox's cursor, and finding it takes a few reads by key. One reading of all six lanes took
64 µs on SQLite with one transfer waiting, and 69 µs with 50,001. On PostgreSQL it took 0.5 and 1.2 ms, on a busy machine.
A loop takes a reading four times a second, and requests share it. Reading inside the follower was rejected, because the
follower would then wait for a connection behind the public's queries.

**When does a cap explain a wait?**

| Rule | Result |
| --- | --- |
| More is waiting than the room | Dead coordinators go unnoticed as soon as the backlog passes the burst cap |
| The first transfer does not fit | The burst cap refills between blocks, so a lane that the cap throttles would often read as stalled |
| **The first transfer does not fit, or over half of the burst cap is spent** | If nobody relays, the bucket is half full again within 20 s, and the explanation ends |

**A stale view.** (This has since been replaced by two facts and an alert rule: see [api-answers.md](api-answers.md).) A wait is counted up to the last moment at which the replica had its destination's newest block. A replica
that is cut off therefore says `degraded`. One whose nodes answer but have no new blocks says `stalled`: it cannot tell a
halted chain from nodes that all lag, and the first deserves a page. After a long pause or a spent daily cap, the health is
`stalled` until the old transfers have been delivered, which is why the alert waits 30 s.

On a lab network with both coordinators killed, the health was `ok` at a wait of 26 s, `degraded` at 36 s and `stalled` at
66 s. `expected_at` did not move, the quote grew from 18 s to 42 s, and both were absent from 36 s on.

## Event IDs
An ID has to be the same on every replica, and different from that of any event which a reorg voided.

- Counting the reorgs that a replica has seen would give other IDs after every rebuild.
- The block's hash works, so the index now keeps it for blocks that have events. A `final` event used to belong to the block
  that gave the last confirmation, whose hash a rebuilt index never reads. It now belongs to the block of the delivery.
- A hash is not enough if a chain returns to a branch that it had left. So the ID also counts how often the block has come
  back. Replicas can disagree on that count. The result is then a duplicate, which is better than a lost event.

## What `voided` means
A repair marks numbers, and does not log why. Better wording alone would have left a merchant unable to tell a payment from a
refund. So the index copies the deliveries that a repair rewinds, and the client reads them from the logs before the repair.
Both match them by kind, sender, recipient and amount, as the planner does. If equal entries ended differently, the answer is
`unknown`, because choosing among them would need the planner's count of the whole incident.

## Looking up a delivery
This needs an index of deliveries by transaction. For 250,000 transfers the database grew from 161 MB to 176 MB, and the
time to write it did not change (14.0 s).
