# The monitor's start: the present first, and history afterwards

This entry describes the first contracts. [monitor-by-number](monitor-by-number.md) says how the search for a resume went away.

## The problem
A review started a monitor with an empty disk on an old bridge. Before it looked at anything, the monitor searched back
for the last resume. At 2,000 blocks a query and 50 ms a request, that search outlasted the 128 states of a pruned node
once the bridge was 60 days old. The monitor then found its head's state gone and began again, and a forgery stood
unpaused. Its tests had never used a bridge more than half an hour old.

The monitor wanted the resume for one reason: to excuse a fault that the admin had knowingly resumed over.

## Options
| Option | Cost before the first pause | Outcome |
| --- | --- | --- |
| Search first, but keep the progress | At least 15,768 queries for a year of Brindle, or 13 minutes | Rejected on that arithmetic |
| Search only when the present shows a fault | The same, at the worst moment | Rejected |
| Read 1,023 blocks, judge the present, and search afterwards | 61 requests, at an age of a day, a year or ten years | Chosen |

The price is one more pause for an old fault that was resumed over and never repaired. A pruned node had that price
already. The opposite mistake needed a guard: an old disk remembers findings that a resume in the unread blocks may have
answered. So those findings wait for the search, and so does the review of past deliveries.

## What failed first
The first version read history for both ledgers in every step. Its first step made 126 requests, and later ones up to
54. A claim is dated by the step after the one that read it, so slow steps delay a pause twice, and 3 of 39 thefts took
over 30 s. Now the first step reads no history, and the ledgers take turns.

| Year-old bridge, 128 states, 2,000 blocks a query, 50 ms a request (simulated time) | |
| --- | --- |
| Both ledgers paused, over 39 thefts before and after the start, at every phase of Ashgrove's block | 5 to 28 s |
| The same worst case with a node that answers at once | 25 s |
| Reading the whole year, with a restart every 500 steps | 68,000 requests, half of them for heads: 57 minutes |

The margin is 2 s. Two Ashgrove blocks take 24 of the 30, and every request waits for the one before it.

## Solvency after a repair
A repair moves slack between the ledgers, so a node that lags behind one shows a shortfall that is not there. The check
used to wait until the two epochs were equal. An epoch counts calls of `repair` on one side, so a repair in two calls on
the Vault and one on the Minter switched the check off for good. It now waits until each node has a block as new as the
other ledger's repair, which it bounds by the resume or by the first block seen in that epoch.

## What the ledgers allow after an absence
**A loss under gifts.** The vault's slack can only rise, so any block with less than its parent is proof. The monitor
replays the blocks that it missed. Where their state is pruned, it compares each transaction's `Transfer` events out of
the vault with the payments that the Vault logged. That only raises an alert, since no state is left to show that the
node sent every log. A token that takes dollars without an event leaves nothing to find.

**An early release.** A reorg can move an honest release into a block older than its burn's last confirmation, and the
ledgers then show exactly what they show for an early one. So there is no proof, and the monitor raises `suspicious`
for any such release that it did not see arrive. Two fault tests produce that honest case, and now allow the alert for
a release that their own reorg moved.

## What the contracts could add
- With the block of the last pause and resume in `status()`, and the cursors and slack that were resumed, the monitor
  would need no search at all.
- With a total of gifts in the Vault's state, which anyone may raise to the present surplus, a loss would show in one call.
- If signers signed the source's time of finality, and the inbox refused a block stamped earlier, no reorg could move an
  honest delivery back, and an early one would be proof.
- If the outbox kept its hash at each checkpoint, or a cursor named the source block of its last entry, the proof of an
  old forgery would need no search through logs.
