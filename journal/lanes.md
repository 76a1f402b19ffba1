# Three lanes, each with its own numbers

**Problem.** A larger transfer should wait for more confirmations. Exactly-once is cheapest with consecutive
numbers. Together they put every remittance behind the last whale: at peak, 0.1% of 300 transfers a second are
above 25,000, which is 3.6 in each Ashgrove block. So nearly every block holds one, and the whole sequence moves
at the whale's 32 confirmations. A small deposit, final after 8, waits 24 blocks more, or 288 s. The promise is 30 s.

| Option | Small deposit waits | Cost |
| --- | --- | --- |
| One depth for all, 32 | 0 s past its "finality", but 384 s from sending | Hides the wait by redefining it |
| One sequence, strict order | about 288 s | Misses P5 tenfold |
| No order, a set of used IDs (Wormhole, Hyperlane) | 0 s | 22,100 gas a transfer, or a bitmap and a proof for each |
| One sequence, where an entry that is not final yet is deferred | 0 s | A storage slot for each deferred entry: 6.4% more gas at peak |
| **A sequence for each amount tier** | 0 s | Three cursors instead of one |

That table was made on paper. Strict order and deferral were later [built and measured](lanes-or-deferral.md): strict order
came to 290 s, and deferral was as fast as lanes. We had also held against deferral that its contract must trust signers
on what is final. That was wrong as an argument, since the contract with lanes does too.

## What lanes do not do

A whale can split 250,000 into 250 transfers and get the shallow depth. The tiers are a default for honest
users and no bound on loss. What a reorg of 8 blocks or more can cost is bounded by the Minter's caps: the burst
bucket plus its refill for as long as deposits on the doomed branch are being minted. With the defaults that is
40,000,000 plus 12,000,000 for each block past the seventh, and never more than the daily cap.

## A hole in the first design: clearing "behind"

A lane that a cap stops is *behind*, and deliveries may then leave it out. The first design had a flag, cleared
when the lane reached a delivery's checkpoint. But anyone can submit an hour-old checkpoint, which the lane
reaches at once. The flag is cleared with the backlog still there, and every later delivery has to carry that
backlog again. So the cursor stores `due`, the furthest checkpoint that the lane was ever left short of, and is
behind while `count < due`.

A second hole: a lane that a cap blocks outright consumes nothing, so the delivery reverts and the lane is never
marked. If its backlog outgrows one transaction before another lane has traffic, no delivery can be built. The
inbox therefore accepts an older checkpoint for any lane that a cap stops *in that delivery*.
`coordinator.TestABacklogBehindACapDoesNotDelayOtherLanes` walks through it.
