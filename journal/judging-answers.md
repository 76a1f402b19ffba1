# How the outside check judges an answer

**The problem.** The judge used to ask whether an answer had been true at some moment from 5 s before the question to its end. Answers of the commands named no
blocks, and those of the API only heights, so it could do no better. That let through a stage of one block with the confirmations of another, and anything
that was true of either branch of a reorg. Exact checks existed only for the API's look-ups, and not in a story with an incident. The judge also had to know each of the
product's reasons for a 503, which took 226 lines, and four of its own bugs were in those ([checks-2](bugs/checks-2.md), [checks-5](bugs/checks-5.md), [checks-6](bugs/checks-6.md), [checks-14](bugs/checks-14.md)).

**The design.** Every answer now names two blocks by hash. The record already held every block that any node had shown, with its events and state. So the judge
looks both blocks up, and works out the one right answer on their branches. It folds the outbox's hash itself to decide whether a lane is held. That leaves three separate questions:

| Question | File | Doubt allowed |
| --- | --- | --- |
| Is the answer true of its blocks? | `statuses.mjs`, `views.mjs` | None |
| May it name those blocks? | `named.mjs` | None for `min_block` and a restart. 1 s for `max_head_age`, since stamps are whole seconds. 5 s, or 7 for a replica, behind most of its own nodes |
| Did it come, and in time? | `silence.mjs` | 3 s, where it was a block of Ashgrove and 6 or 9 s |

A limit in seconds cannot show that no read waits for a block, because most stories have blocks of 1 s. So `denials` stops both ledgers, and they stay stopped until every
kind of question has been answered. With the audit that still waited for a block, that check named the audit and nothing else.

## "It answers from before it started"

One run of `denials` at 9d57691 broke that check, and was not traced then. The story kills a replica for 1 to 4 s while its nodes lag by up to 3 s. With the lag fixed at 3 s and the
outage at 1 s, 9d57691 broke it 33 times in one run. These are the heights of Brindle:

| Fault | The validators, when the replica went down | Its own three nodes, when it started | Its first answer |
| --- | --- | --- | --- |
| kill | 68 | 66 | 66, after 160 ms |
| wipe | 96 | 94 | 94, after 361 ms |
| kill | 121 | 119 | 120, after 862 ms |
| wipe | 148 | 146 | 147, after 441 ms |

So the replica had caught up with all that it could see, and the judge held it to blocks that none of its nodes had.
The check now holds a replica to what most of its own nodes had when it *started*, which is later than when it went down. For a replica on the validators that is
stricter, by the length of the outage. An answer that is one block short of it is a planted lie.

## What the judge no longer asks

| Check | Why it is gone | What holds the outcome now |
| --- | --- | --- |
| A 404 or an empty list is never lag | No reader can know that ([old-promises.md](old-promises.md)) | "None" must be true of the named blocks, and with `min_block` those include the payment's |
| A transaction that a node has accepted is never denied | "None up to these blocks" is true of one in a mempool | `ledgers.noTransactionLost` shows that it was not lost, and `pending` must be true of its blocks |
| `trestle status` lacks no block from before the question | The same | `named.blocksAreRecent` and `ownPaymentsAreSeen` |
| Through nodes that were just cut off, the audit does not find a robbed bridge sound | The same | It may say so only of blocks from before the theft, and not at all through nodes that were cut off a minute ago |
| Excuses for missing signers, restarted signers, a branch that regrows, a late block, a node that hangs, and 90 s after a forgery | Their mechanisms are gone | Nothing excuses those any more |

## Wrong guesses

- The judge first took a transfer for held only where the hashes differ. A lane can also fit while its source, after a reorg to a shorter branch, has not confirmed what was
  delivered. The product's first answer there was `confirming`, which is false of a block that has minted it. `minted` could be the end of an equal transfer. So it is `held`.
- It first let the audit wait only after a forgery. Through a lone node of Brindle that had been cut off for 20 s, the audit of an honest bridge waited 18 s, until the node was back. Its manual says so:
  an answer at once would either accuse the bridge or pass over a theft. The judge allows that only while the audit's own source node is behind a delivery.
- It first allowed no 503 for a `min_block` that the replica's nodes have. But a replica stays at the last pair of blocks that fit, so in the first 8 s after a forgery it cannot reach one.
