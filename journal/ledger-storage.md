# How a node stores and executes blocks

**Problem.** A signer learns that deposits are final only when its node has executed the next Ashgrove block, so that
import is part of the main number. And twenty nodes must share one machine at 2 GB each, and come back quickly from
SIGKILL. go-ethereum's defaults suit neither.

All figures are for 2 million funded users and the real contracts, on a 32-core machine that was busy with other work
(load average 20 to 40), so differences under about 15% are noise. An Ashgrove block is 3,600 deposits (223M gas).

## Hash scheme or path scheme

Twelve blocks built in one process and imported in another database, medians:

| | Execute, building | Store | Import | State it keeps |
| --- | --- | --- | --- | --- |
| hash scheme, every state written at once (**chosen**) | 410 ms | 193 ms | 632 ms | all, on disk |
| path scheme, with our warming (below) | 285 ms | 45 ms | 340 ms | the last 128, in memory |
| path scheme, with go-ethereum's prefetcher | 520 ms | 51 ms | 299 ms | the same |

The path scheme imports twice as fast, though twelve blocks flatter it: it had written no state yet. It lost on the
rest. Its 128 layers are a constant, and with twelve of them the live heap was already 210 MB, so we expect a full set to
break 2 GB (not run). SIGKILL loses those layers, which means executing up to 128 blocks again. The hash scheme restarts
in a second, answers `eth_call` at any block, orphans included, and lets a reorg be of any depth. The price is 0.3 s an
import at this size, and a disk that only grows. The path variant was a throwaway, and is not in the history.

## Where the time went

The first version (f0690e6) took 1.1 s to import. We had guessed at signatures and the EVM. The profile said otherwise:
go-ethereum's prefetcher runs on most of the cores, but they all share one trie reader and its lock, so 0.7 s of cold trie
reads a block ran one at a time. `chain/warm.go` rehearses the block on up to eight readers of their own.

| | Execute, building | Import |
| --- | --- | --- |
| go-ethereum's prefetcher (none when building) | 703 ms | 1,106 ms |
| our warming | 437 ms | 762 ms |
| and `GOGC=300` | 384 ms | 600 ms |

Warming does nothing for a batch of mints, which is one transaction: 209 ms to execute, before and after.

The leader builds with a `Draft` of its own instead of go-ethereum's miner, which throws the resulting state away. Storing
it takes 0.2 s where importing takes 0.6 s. Validators also let an entry out before they apply it, so followers never wait
for the leader's disk.

## Memory

go-ethereum caches 256 decoded blocks and 256 bodies, by constants. That is nothing at 200 transactions a block, and
by our estimate over a gigabyte at 3,600, reached only after 51 minutes of peak: no short test would show it.
`chain/caches.go` trims them to twelve, by reflection, for want of a setting. The Go heap has a soft limit of 1 GiB, and
the caches outside it are 384 MiB.

## A validator and a follower, as processes

`go test ./lab/ledger -run - -bench Peak -benchtime 40x` (20x before). Medians, with the worst in brackets:

| | Slot to publication | Publication to the follower's head | Peak memory | SIGKILL to ready |
| --- | --- | --- | --- | --- |
| Ashgrove, before | 0.86 s (1.01) | 1.06 s (1.29) | 1,153 MiB | 0.9 s |
| Ashgrove | 0.49 s (0.68) | 0.67 s (0.99) | 1,461 MiB | 1.0 s |
| Brindle, 300 burns and 2,400 mints, before | 0.25 s (0.29) | 0.38 s (0.42) | 374 MiB | 0.4 s |
| Brindle | 0.23 s (0.28) | 0.30 s (0.36) | 547 MiB | 0.4 s |

Idle, the 23 processes of `up` were ready in 2.2 s, and after 4.5 minutes had 1.7 GB and 0.3 cores in all.

On the full network at peak, with nine Ashgrove nodes importing the same block at once and other work on the machine, a
signer's node took a median of 1.05 s (1.41 s in an earlier run of the first version), and 78 ms on Brindle. The largest node
peaked at 1,404 MiB, through a reorg of six full blocks that took 5 s to build. That run lasted three minutes; none has
lasted an hour.

Not tried: writing a block's trie nodes after moving the head instead of before. It would save at most the 0.15 s by which
the two schemes' stores differ, and a crash could then leave a head without its state.
