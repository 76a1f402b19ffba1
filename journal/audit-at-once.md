# The audit answers at once

## The problem

`audit` and `admin status` waited for a new block of each ledger, and for the signers' clocks and heads, to show that their blocks were the newest. That cannot be shown ([clients-24](bugs/clients-24.md)), and took up to 12 s.
In one run of the outside check, an audit with a hanging node listed before two good ones gave no answer in 12 s.

## A healthy network

With 12 s blocks and one node of each ledger, three runs each. The old runs followed each other, so the later ones began just after a block.

| | Before | After | Every signer frozen | Nodes 100 ms away |
| --- | --- | --- | --- | --- |
| `audit` | 7.9 to 11.9 s | 47 to 60 ms | 44 to 63 ms | 0.98 s |
| `admin status` | 6.4 to 11.7 s | 46 to 50 ms | 42 to 71 ms | 0.57 s |

## The hanging node

A proxy in front of a light network with 2 s blocks took that apart. Each figure is the time of `trestle audit`, in one or two runs before and three after, on a busy machine.

| Nodes and signers | Before | After |
| --- | --- | --- |
| One good node | 0.35 s, with a block just due | 0.07 to 0.11 s |
| A hanging node, and two good ones at one height | 2.2 s | 0.13 to 0.14 s |
| The same, with the signers frozen | 3.8 and 4.0 s | 0.13 to 0.15 s |
| A hanging node, and two good ones a block apart | 6.8 and 8.0 s | 0.20 to 0.23 s |
| The same, with the signers frozen | 10.0 s twice | 0.22 to 0.24 s |

The first guess was the hanging node's connection, which by itself cost under 2 s. The cause was the product of two things: each choice of a head gave the hanging node a second to break the tie
between two good ones, and the waits chose a head many times in a row. The frozen signers added their 2 s timeout. The audit now chooses one head for each ledger, both at once, through `ethrpc.Quorum`.

## Telling a theft from lag

An inbox with more entries than its source shows is a theft, or a source node that lags. One wait had to stay, and only that case pays for it.

| Option | Result |
| --- | --- |
| Report the two blocks as they are | Calls a sound bridge robbed whenever a node lags by more than finality. |
| The source's block is stamped 30 s after the delivery's | Needs no clock. Rejected by reading: a sequencer that catches up backdates the delivery, and the old rule survived that. |
| The same with 90 s, the sum of both limits on a head | Triples the time to a verdict on a fresh theft. |
| 30 s after the first sighting, or just after the delivery if both ends are paused | Chosen. A running bridge keeps the old rule. A paused one, which every recovery has, needs no new block, so the audit no longer sends or asks for transactions on a ledger that idles. |

The paused rule accuses wrongly only if a resume, a transfer's finality, its delivery and a new pause all fit within the difference of the two ledgers' clocks, while the source's nodes lag behind them all.

## What failed

Tying every lookup to the audited block with `Quorum.At` costs a second request for each. With one node, an audit after 13 incidents took 467 requests, which is over its test's limit. One node is now asked once at the end whether the block still stands.
