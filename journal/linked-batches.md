# Sending a chain of batches

## The problem

The gateway's treasury sends 18,000 deposits in each Ashgrove block, as about 20 batches. Each names the one before it, so that a [lost database](gateway-recovery.md) cannot cause a second payment.
The client's loop, [`txmgr.Ensure`](one-sending-loop.md), was made for calls that may run in any order, and three of its habits break a chain:

- It estimates a call at the head, where a batch reverts until its predecessor has run. That allows one batch a block.
- Concurrent jobs take nonces in whatever order their requests return, and after a reorg a job moves into any gap. One batch out of place reverts, and so does every batch behind it.
  A revert is no cheaper than a success, because a large batch pays the calldata floor (see below).
- A job that waits for finality reads a header at each block, and an account has 1,024 jobs. Thirty-two confirmations keep over 600 batches open.

## Options

| Question | Not chosen | Chosen |
| --- | --- | --- |
| Order | One `Ensure` for each batch, with a pointer to its predecessor. Each job would need to know whether that one is in place as of the same head, across goroutines | `EnsureInOrder`: one goroutine steps the same `run` values in turn. Offers, fees and stuck nonces stay in one place |
| Gas limit | A formula, which is wrong on Arbitrum and after any repricing. An estimate at the pending block, which nodes do not agree on | Estimate the same batch, linked to the ledger's last link instead. Add a sixteenth and 60,000. A test holds the declared gas within 20% of the used |
| Which batches have run | Receipts, or `lookUp` of every reference | One read of `lastLink` a head, and one query of `Linked` over the blocks that have become final. Only a link with fewer tags than orders needs its payments read |
| A reorg that drops half | New nonces for all after the first gap, which doubles the gas | Each batch keeps its nonce until it is final, so only the dropped ones are sent again. A gap that another call left gets an empty transaction |
| The old leader's transactions | Send copies at once, which wastes a third of a block. Guess from the pending nonce how many batches are there, which customers' orders upset | Send nothing until they are in a block, or have stood still for three. A takeover then delays new batches by up to a block |
| An order that has gone bad | Judge every batch again before sending, which doubles the reads | Judge only if the estimate reverts, and send the same link without the bad orders |
| The allowance | Exact approvals, as `SendBatch` makes. A batch cannot be estimated behind a pending approval, so each would cost a block | One unlimited approval. The Vault takes only what its owner calls for or signs |

In `client/chain_test.go`, 45 batches of which a reorg drops about 20 all run in the next block, in 45 transactions. Following 60 batches to their end takes at most a tenth more requests than following one.

## What was wrong

- `txmgr` took a transaction that a node had once accepted to be in its mempool, even after a reorg. If the node then refused the same bytes, a new one was signed only when that nonce had come to the front and been passed over: one gap a block at best.
  A transaction now counts as gone from the mempools once its nonce is used.
- The first `Chain` demanded that the batches added after a restart be consecutive. But a batch is closed when its payments have ended, and one of small deposits ends before an earlier one with a large deposit. The chain now finds its place by each batch's predecessor.
- The first `LinkedBatch` took `Order` values, with texts. The database has only their hashes, so a new leader could not have rebuilt one.

## Gas

Whole transactions on the in-memory EVM under Osaka, with random recipients. Batches of 100 or more use all three lanes.

| Deposits | Unlinked | With a link | With a link and tags | For each |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 82,534 | 95,563 | 96,016 | 96,016 |
| 100 | 216,731 | 237,208 | 239,706 | 2,397 |
| 500 | 545,119 | 558,041 | 607,198 | 1,214 |
| 1,000 | 1,003,050 | 1,004,730 | 1,164,460 | 1,164 |
| 2,000 | 1,972,010 | 1,973,720 | 2,293,030 | 1,146 |

I expected a batch's own gas to be a tenth of the whole at 1,000. But from about 500 on, a tagged batch pays the calldata floor of 40 gas a byte, which hides all its execution. The link is then nearly free, and the tags cost their full 160 gas, or 16%.
At 18,000 deposits that is 2.9 million of a block's 60. Eight-byte tags would cost as much again. Batches hold 1,000, since 2,000 would save 1.5%.

| Instant payments | Unlinked | With a link and tags | For each |
| ---: | ---: | ---: | ---: |
| 1 | 61,505 | 74,941 | 74,941 |
| 30 | 316,068 | 332,099 | 11,069 |
| 170 | 1,543,690 | 1,573,529 | 9,256 |
| 170, to new holders | | 4,463,369 | 26,255 |

A text in place of a number adds 23,600 gas to a deposit: 2,546,915 against 183,262 for 100 in one lane.
