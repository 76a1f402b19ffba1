# Deliver as soon as possible, or in fewer batches?

**Problem.** Brindle makes a checkpoint of burns every second, and Ashgrove a block every twelve. Sending each
checkpoint at once puts twelve transactions in a block, and each pays again for its envelope, its three signatures and
the cursors' storage. We expected that to matter, and that one well-timed transaction a block would be nearly free.

Both were built. The loser is `internal/services/coordinator/hold.go` in a80ddd1. It holds payouts until 1.5 s before the next
block is due, or before every fifth. One run each: three minutes of burns alone, real block times and depths, the peak
scenario's users and amounts, on the light network (one validator a ledger, three signers) and a busy machine.

| Burns a second | Sending | Batches | Gas a release | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 300 | **at once** | 185 | 21,999 | 7.03 s | 12.14 s |
| 300 | just before each block | 31 | 21,380 | 8.03 s | 13.28 s |
| 300 | once a minute | 24 | 21,352 | 32.31 s | 61.40 s |
| 3 | **at once** | 174 | 60,550 | 7.00 s | 12.08 s |
| 3 | just before each block | 16 | 27,409 | 7.02 s | 13.02 s |
| 3 | once a minute | 4 | 24,002 | 30.01 s | 60.02 s |

At peak, holding saves 2.8% of the gas and costs 1.1 s of the main number. Nearly all of a release's gas is the
recipient's balance, which no batching shares. And "one transaction a block" was a wrong guess too: a block's 3,600
payouts do not fit 128 KB, so it is two. Holding for a minute saves nothing more, and breaks P5.

Holding also has to know when the next block comes. A block that is early, or a coordinator's clock that is 1.5 s
slow, makes every batch miss its block, and the p99 doubles. Sending at once assumes nothing about the ledger's pace.

**We send at once.** What that leaves on the table is at night: at 3 burns a second, holding would more than halve the
gas, saving about 100,000 a second. A deployment that is mostly idle on a ledger where gas is dear should revisit this.
