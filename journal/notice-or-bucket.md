# A notice period, or the burst bucket

**Problem.** With the bucket, three stolen keys keep one bucket and its refill until the pause: about 50,000,000 on each
ledger. If a checkpoint had to be posted first and delivered later, the monitor could pause in between. Could the thief
get nothing at all, within P5?

**Answer.** Nothing from the Minter, yes, and at no cost in latency. Nothing from the Vault, no: the shortest notice that
stops the thief makes releases take 36 s. The bucket stays, in both directions.

## What was built

Commit `f7c452a` holds it, as a patch of 420 lines against `2e96ac4`. In a checkout of it, `experiments/notice/run OUT`
plays every case below, and `experiments/notice/table OUT` prints the figures.

- The inbox has `post`, and delivers a checkpoint only so many of its own blocks later. Blocks, because after a missed slot
  a number of seconds can pass with no block in which to pause. The bucket stays underneath.
- A posting is signed over another digest than a delivery. So it can be signed before finality, and moves nothing.
- The coordinator posts, and delivers in the first block allowed. The monitor judges a posting as it does a delivery.
- The thief attacks one inbox, so that the other gives no warning. It forges on top of the whale lane's tip, where no honest
  delivery can spoil its hash. It posts in the monitor's blind spot, and then bids three times the pause's tip in every block.
  It leaves the remittances' tenth alone, so a full bucket shows below as 35,750,000.

Each figure is one run of the real processes, at real block times and **30 + 30 transfers a second**, where blocks and not
load set the latency. Each had one validator a ledger and three signers, except that with the lagging node, which had the
whole network. Skew was 2 s on both ledgers. At peak a block reaches the monitor up to 2 s later, so a notice would need
that much more.

## Releases

| Notice | Honest p99 | Paid to the thief |
| --- | --- | --- |
| None: the bucket | 12.3 s | 47,750,000 |
| One block | 24.3 s | 35,750,000 |
| Two blocks | **36.1 s** | 0 |
| Two blocks, monitor dead | | 71,500,000 in the run's last minute, and counting |

The monitor has its proof 3 s after the posting. But its pause and the thief's delivery are then bound for the same next
block, and the order in that block is sold to the higher bid. A thief with 36,000,000 to gain will always pay more. So the
pause needs a block to itself, and a release needs three: one to post, one to wait, one to deliver. P5 allows two and a half.
Nothing can be hidden in the wait for finality, which is 2 s on Brindle.

Not built: refusing deliveries that tip too much. On a real ledger the thief would pay the block's builder directly.

## Mints

A forged entry is only missing, and that proves nothing until Ashgrove has a block stamped later than the sighting plus the
skew. Posted just under 2 s before a block, a forgery is safe until the block after: 14 s, then one for the pause, then one
because the pause can be outbid in its own block. Two ideas shorten that.

- **Counting on the slot.** Ashgrove's blocks are at least 12 s apart, so a head speaks for the ledger until the next slot.
  The blind spot shrinks to the skew.
- **Posting early**, at 7 confirmations of 8. That hides 12 s. It cannot be earlier: a reorg of 6 would then make an honest
  posting false, and the monitor's only answer to a false posting is a pause.

| Notice | Monitor counts on the slot | Honest p99 | Minted for the thief | Paused after |
| --- | --- | --- | --- | --- |
| None: the bucket | no | 1.10 s | 50,750,000 | 15 s |
| None | yes | | 38,750,000 | 3 s |
| 15 s | no | | 35,750,000 | 15 s |
| 16 s | no | 17.1 s | 0 | 15 s |
| 3 s | yes | | 35,750,000 | 3 s |
| 4 s | yes | 5.0 s | 0 | 3 s |
| 16 s, posted early | no | 5.1 s | not run | |
| **8 s, posted early** | yes | **1.04 s** | **0** | 3 s |

We had expected every safe notice to miss the 4 s target for mints. The last row does not, so we tried to break it:

| | Bucket | 8 s, posted early |
| --- | --- | --- |
| Theft, with the monitor's Ashgrove node 15 s behind | | 45,750,000 |
| Theft, while Ashgrove makes no block for 30 s | | 52,750,000 |
| Theft, with the monitor dead | | 100,750,000 in 66 s, and counting |
| No theft, a reorg of 6 | | p99 1.09 s |
| No theft, a reorg of 7 | p99 1.09 s | **Mints stop for good**: every signer halts, over a posting that it had signed |
| The only coordinator dead for 30 s: the last deposits to become final meanwhile | waited 7.8 s | waited 16.8 s |

## Gas and size

On go-ethereum in one process, with 300 entries a checkpoint: a posting costs 78,800 gas, and its delivery 2,400 more.
That is 272 an entry: 0.9% of a mint to a new holder, and 2.4% of a release to an existing one. The Vault grows from 23,287
bytes to 23,871, of the 24,576 allowed. Neither decides anything.

## Why the bucket stays

**For releases** the notice either breaks P5 or stops nothing.

**For mints it is a close call.** An early notice takes the Minter's loss to nothing, and so halves what a theft costs. But:

- The same keys still take a bucket from the Vault, and those are the real dollars. A forged mint cannot be redeemed once the
  Vault is paused, though it can be sold. The promise that we could state, P4, would not change.
- Zero holds only while the monitor is within about 4 s of Ashgrove and Ashgrove misses no slot. A thief can see a missed slot,
  and wait for one. So the bucket is needed anyway, and the notice could only join it.
- It spends the one block of margin between the deepest reorg assumed and the shallowest lane. A reorg of 7 costs nothing
  today. It would stop all mints until a repair.
- Whatever was not posted during an outage waits out its notice afterwards, and failover is allowed 10 s in all.
- Signers would sign two kinds of statement, one of them about blocks that are not final.

If forged tokens ever have a deep market on Brindle, this is the first thing to reconsider. Counting on the slot is useful by
itself, and took a quarter off the Minter's loss. It is not in the monitor because it uses up the margin that lets Ashgrove's
skew be 1 s ([monitor.md](monitor.md)), and on a ledger whose blocks can come early it would pause an honest bridge.
