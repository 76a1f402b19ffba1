# Floods, providers and a slow rival in the lab

The lab's nodes used to be near, generous and lightly loaded, so it missed every way in which the services' work grew
without bound. This note says how it got the three things that it lacked.

## A provider is a path on the node
**Problem.** The services must meet a provider's limits, over HTTP and WebSocket, while the load and the checker use the same nodes without any.

| Option | |
| --- | --- |
| Limits in the links | Not built. Links carry bytes, and exist only in runs with faults on one machine. |
| A proxy in front of each node | Not built. It needs a port and a process for each, and would have to stop whenever a fault stops its node. |
| The path `/provider` on the node's own port | Chosen. Links and the poison proxy pass it through, and every fault acts on it. |

A request that is over a limit is redirected to a method that only returns the error. The RPC server therefore keeps
batches and subscriptions as they are. `keep_states` hides old states and does not delete them.

## What a flood is made of
**Problem.** The hardest flood for a reader has one log for each transfer. But the stand-in ledger has to execute it.

| 200,000 deposits in one block | Gas | The leader builds it in | A node then applies it in | |
| --- | --- | --- | --- | --- |
| Single calls | 3.0 billion | about 20 s | 10 s | Ashgrove made no block for 30 s, and its validators changed leader twice. |
| 12,000 single calls, and batches of 500 | 0.8 billion | 2.7 s | 3.9 s | Chosen. No slot was missed. |

Both were measured once, on a busy machine. The bridge delivered either flood at 2,350 a second. But with single calls the
releases waited for the stalled ledger, and their p99 of 24.4 s, against 13.7 s, measured the lab. The chosen mixture is still more than 10,000 logs and 10 MiB
in its single calls alone, and 34 MB more in its batches. `batch = 1` gives the first row.

The fault first waited for its transaction's receipt. With single calls that has 400,000 logs, which no client takes, so the
run never ended. The fault now reads the transaction's block, and the outbox's count before and after it.

## Log queries without a log index
The nodes run without go-ethereum's log index, and a busy block sets every bit of its bloom filter. A query for one chunk
would then decode every block in its range, and push the flood's block out of the cache of 16. So a node keeps, for each
block and each event and lane, the least and the greatest chunk, and trims the range with that before go-ethereum's own filter answers.

## A dawdler needs a control
A dawdler that delivered everything, or nothing, would let `slow-rival.toml` pass without showing anything.
`TestADawdlerDeliversItsPaceAndNoMore` runs it with no standby, and holds what it delivered to its pace from both sides.
