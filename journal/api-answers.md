# Answering from the index at once

**The problem.** The API tried to prove that a 404 or an empty list was current. It waited for a new block of each ledger, compared its
clock with the signers', and asked the nodes about every hash that it lacked. That took up to 17 s, used up `node_rate`, and still proved
nothing: delay every message and clock alike, and the replica gets the same bytes. Where two ledgers did not fit together it asked the
signers which was right, and answered 503 for a whole page if one of them was down.

**The decision.** An answer is true of the blocks in `as_of`. A caller that needs its own payment passes `min_block`. `internal/services/api` lost
its waits, the signers' clock, heads and testimony, the list of distrusted nodes, and the queue of denials.

## What it gained

`trestle-lab lookups absent --duration 24s` offers 1,200 requests a second from 13 addresses: pending hashes (a few far busier than the
rest), unknown hashes and new customers at 30% each, and quotes. One signer is frozen, and `node_rate` is 50. The two versions ran
alternately on 32 shared cores, at a load average of 40 to 78. A failure is a refusal or a timeout, and for the old version also its 404,
which names no blocks.

| Version | Failed, of 28,800 | p50 | p99 | Worst | Busiest node, requests a second for look-ups | In all |
| --- | --- | --- | --- | --- | --- | --- |
| Old | 25,092 | 3,532 ms | 10.9 s | 11.4 s | 59 | 144 |
| New | 0 | 1.3 ms | 7.2 ms | 34 ms | 52.0 | 63 |
| Old | 24,191 | 14 ms | 10.0 s | 10.0 s | 59 | 208 |
| New | 0 | 1.3 ms | 6.6 ms | 17 ms | 52.0 | 64 |
| Old | 24,635 | 905 ms | 10.0 s | 10.0 s | 59 | 165 |
| New | 0 | 1.3 ms | 6.2 ms | 20 ms | 52.0 | 64 |

The 2 over `node_rate` is the burst, spread over 24 s. Over a minute it was 50.8. Following the ledger takes the other 12. The changes were
measured only together.

The cost is that under this flood only 4% of the look-ups of pending hashes said `pending`, and the rest got the 404. The old version said
`pending` about twice as often, because it charged one for a look-up that made several requests.

## Keeping lag from showing as `held`

A burn is released about 3 s after it is sent. If Brindle's index is that late, the Vault's inbox is ahead of the outbox, exactly as after
a forgery. Only the first option was built.

| Option | Verdict |
| --- | --- |
| **The indexer holds the destination's block back** | The tips are then always the answer's blocks, so no query changes. It costs at most four reads by key for each lane that a block delivers in |
| Read as of an earlier destination block | Every query needs a bound, including those that replay debts, and `settled` is updated in place |
| Answer 503 until the pair fits | A forgery fails pages again |

The hold needs no timer. It ends when the held block is older than the source's `max_head_age` (30 s at most), because a source that still
lacked the entries would then be behind anyway, or just before the destination's own tip would be too old. So a forgery shows within
about 8 s, and fails only a request whose `min_block` is held back. Holding for as long as the pair is fresh would have hidden a forged payout for up to 40 s.

My first test of fit was the prefix alone. That leaves a transfer `confirming` as of a block that has delivered it, if the source's index has
the entry without its confirmations. So the hold asks for a prefix of the *confirmed* outbox.

The first version held back the whole span up to the head, and only in a lane that fitted so far. A review showed three faults in that, each by a test:

| History | What happened | Now |
| --- | --- | --- |
| A replica misses a few seconds, in which each ledger delivers what the other has just confirmed | Each indexer waited for the other until the hold ran out | A span that must wait is tried again with its first block alone. A delivery comes after its source's block, so one of the two first blocks fits |
| Every block delivers, and the source's nodes lag by a steady two blocks | The head never fitted, so the hold ran out and the lane was `held` | The same: the index trails the head by the lag |
| The same, from a pair that does not fit, as after a start | Nothing was held back any more, so the lane stayed `held` | Deliveries wait in such a lane too, and the source catches up. A thief's deliveries are indexed up to 8 s late until the pause |

One case is left, and is true of its blocks. Brindle's tip may be only 8 s old, and Ashgrove's 40 s. So Ashgrove's nodes can lag for longer than
Brindle can wait, and deposits are then `held` until they catch up.

## Asking the nodes about a hash

The first version asked each node for the transaction and its receipt at once, whatever block the node had. A liar and a node that was a block
late were then a majority for "no receipt", and a transaction was `pending` as of the block in which it had failed. So was one that a reorg had
just put back in the mempool. Now the receipt counts only from nodes that hold the indexed block. That takes up to three requests, so it is asked only
for a transaction that some node shows, and is kept. An unknown hash costs one request where it cost two, and a pending one four, and then one until the next block.
A look-up begins only if there is room for all four, or unknown hashes would always take the room first.
One run of `lookups absent --duration 24s` after that: none of 28,800 failed, p99 was 11 ms, the busiest node got 48.3 requests a second for look-ups, and 400 look-ups said `pending`.

## A replica that answered from before its start

The outside check's story `denials` once saw a restarted replica answer with an `as_of` below the height at which it had been killed. I
suspected a race between the database and the flag for having caught up. The story explains it without one: it makes the replica's nodes lag
by up to 3 s, and kills it for as little as 1 s. The replica caught up with those nodes, whose block was fresh enough. A test with such nodes
shows the same answer, and so does the story with its timing fixed ([judging-answers.md](judging-answers.md)).

Waiting for a block that is stamped after the start would add up to 12 s to every start, and never end on an idle ledger. So the replica asks
only whether the *next* block was due before it started, by the tip's time and the ledger's usual pace. Beside current nodes it waits for
nothing. If the block does not come in 15 s, or within `max_head_age`, the ledger is taken to have skipped it.

## Debts that cannot be told

Four kinds of doubt about a struck debt each made a page a 503, some for good. Events already called such a payout `unknown`. The doubt is now a
fact that `transfer.Describe` is given, and look-ups have that stage too. The replay of debts is unchanged.

## Health

A wait used to be counted up to the last moment at which the signers bore out the replica's block ([api-38](bugs/api-38.md)). Counting only up to the
destination's newest block is never false, but a dead coordinator beside an idle ledger would then stay `ok`. So `oldest_waiting_s` is by the
clock, and makes the health `degraded`. Only blocks make it `stalled`. The alert pages if the least wait among the replicas is over 60 s.

## The size of a webhook's body

A request held up to 500 facts, or 401 kB, and a receiver with a limit of 100 kB refused the same request for ever. Halving after a 413 would
miss receivers that answer otherwise, so the bound is on bytes. 20 kB, which Standard Webhooks advises, is less than one list of 512 hashes, and shorter
lists would change events' IDs. At 64 KiB a receiver must answer within about 40 ms to keep up with 1,800 events a second, so `max_body_bytes` can raise it.

A request that was full of events had no room for the lists of blocks, so a receiver with a backlog got none, and kept the events of lost branches.
The request after a full one now begins with the lists.

## A quote's recipient

Only a node knows whether a token refuses an account, so a quote with a `recipient` is a 429 when `node_rate` is spent.

| Option | Verdict |
| --- | --- |
| Answer "not checked" | The web app, and programs that follow the SDK's manual, take a quote without `recipient_refused` as leave to send. A burn to a blocked address becomes a debt. A caller that can do without the check leaves `recipient` out |
| Keep the answer for a block | New customers are all different, and Brindle has a block a second |
| Index the refused accounts | The dollar is the issuer's, and its list need not be in logs that we know |
| **Look-ups leave a fifth of each burst to quotes** | A look-up has a true answer without the nodes. Before, a flood of them kept the web app from sending at all |
