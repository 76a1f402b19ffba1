# How a node stores and executes blocks

The hash scheme and the warming that are chosen here have since been replaced: see [ledger-states](ledger-states.md).

**Problem.** A signer learns that deposits are final only when its node has executed the next Ashgrove block, so that
import is part of the main number. And twenty nodes must share one machine at 2 GB each, and come back quickly from
SIGKILL. go-ethereum's defaults suit neither.

All figures are for 2 million funded users and the real contracts, on a 32-core machine that was busy with other work
(load average 20 to 40), so differences under about 15% are noise. An Ashgrove block is 3,600 deposits (223M gas).

## Hash scheme or path scheme

Commit `62a30ad` holds the path scheme, as a patch to `lab/ledger/chain`. In a checkout of it,
`experiments/pathscheme/run OUT` has three processes import the same 170 blocks side by side, which is 34 minutes of peak.
Each is then killed and catches up. Import times are for the last 42 blocks, with every layer in use. One run, at a load
average of 35 to 50 and at low priority:

| | Hash, every state written at once (**chosen**) | Path, 128 layers | Path, 48 layers |
| --- | --- | --- | --- |
| Import, median (worst) | 833 ms (1,116) | 617 ms (1,341) | 599 ms (1,383) |
| CPU a block, senders included | 3.8 s | 3.4 s | 3.3 s |
| Live heap | 118 MiB | 1,997 MiB | 979 MiB |
| Peak memory | **1,797 MiB** | 3,907 MiB | 2,321 MiB |
| Disk, from about 800 MiB | +1,407 MiB | +404 MiB | +517 MiB |
| Blocks lost to SIGKILL | **0** | 132 | 56 |
| SIGKILL to caught up | **0.7 s** | 84 s | 38 s |
| State that it can answer for | all, orphans included | the last 128 blocks | the last 48 |

All three had 384 MiB of caches. The hash scheme ran with the node's own collector settings. The layers alone would fill that
1 GiB limit, so the path variants had `GOGC=50` instead, which costs them some time and saves them memory.

The path scheme's median import is 0.2 s faster, but the main number is a p99, and its worst block was the slower. It writes
about a third as much. It loses on memory, where neither size fits 2 GB, and above all on recovery: a signer whose node was
killed would be out for 38 s or more, and so would a ledger whose validators all were. Fewer layers are not on offer, because
the services read state 32 blocks deep. Even 48 takes `go:linkname`, since go-ethereum has no setting for the number. The
hash scheme's price is a disk that grows by about 2.5 GB in each hour of peak, and is never pruned.

A first trial of only twelve blocks had the path scheme importing twice as fast: 340 ms against 632 ms, and storing a block
that it had built in 45 ms against 193 ms. That flattered it, since it had written no state yet.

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

## The heap limit has to give way

A fixed soft limit of 1 GiB held nodes under 2 GB at peak, and was wrong above it. In the first run of `triple-peak.toml` on
one machine, the leader's blocks took 2.7 s to build at first and 7 s at the end, and the release p99 was 35.8 s. We suspected
the machine, which was busy. The heap profiles said otherwise: the leader had collected 1,792 times and used 1,268 s of CPU,
where its peers had collected 150 times and used 370 s. It also serves the coordinators, the API and the checker, so its live
heap reached the limit first. The limit is now 1 GiB or seven quarters of the live heap, whichever is more.

With that, the same scenario built its blocks in 2.5 to 3.0 s, and the release p99 was 14.8 s. The largest node took 2,808 MiB.
