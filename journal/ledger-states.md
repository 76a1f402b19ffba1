# One state, and each block's changes

**Problem.** A node wrote every trie node of every block under its hash, and deleted none ([ledger-storage](ledger-storage.md)). Reading that trie took 43% of a
mint, on the one goroutine that executes the block. With nine nodes for each ledger, the ledgers were most of what a run measured.

| Option | |
| --- | --- |
| The path scheme as it comes | Measured before: its 128 layers took 2 GB of heap, and 84 s to execute again after a kill. |
| The hash scheme with a snapshot | Not built. It prunes nothing, and a mint writes every slot that it reads, so the trie is read anyway. |
| Few layers, and go-ethereum's indexed history for older states | Not built, after reading it. It answers nothing for up to 75 s after a first start, never answers for an orphan, reads and writes an index for each changed slot, and frees its disk in files of 2 GB. |
| **Eight layers, and our own record of each block's changes** | Chosen. One record serves old calls, orphans, deep reorgs and recovery. |
| Followers with no trie, or a state root that is a running hash | Not built. It would save about two thirds of a node's CPU, by the profile. But a follower could no longer refuse a wrong root, and runs would flatter real chains. |

Signers read states 32 blocks deep, the checker reads every head even if it has been orphaned since, and `keep_states` imitates 128. So 128 are always kept.
The changes share one write-ahead log with the blocks and the state, and are written first. Any prefix of that log therefore has a route from the state on disk to the head.
go-ethereum's history is in other files, with syncs of their own, and is turned off.

The price is three more uses of go-ethereum's private parts: the number of layers, its history's files, and the backend of its JSON-RPC methods.

## In one process

`go test -C lab ./ledger/chain -run - -bench . -benchtime 40x`, with 20 blocks of deposits. Old and new ran side by side, three times, on 12 overloaded cores, with
their files in memory. So the times are several times too long, and only compare. A cell has the range of the three runs, old → new.

| A block of | Build, median ms | Import, median ms | Import, CPU µs a transfer | Disk, MiB | Live heap, MiB | Restart, s |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000 mints | 908–1,064 → 532–679 | 774–898 → 483–503 | 186–204 → 141–149 | 266 → 94–110 | 42–57 → 217–300 | 0.1–0.4 → 3.4–4.7 |
| 1,500 mints and 1,500 signed burns | 600–825 → 367–577 | 498–688 → 329–429 | 258–288 → 173–199 | 156 → 74 | 25–29 → 170–221 | 0.1 → 2.1–3.0 |
| 3,600 single deposits | 1,276–1,408 → 1,011–1,030 | 1,900–2,437 → 1,590–2,203 | 842–974 → 531–611 | 187 → 114–117 | 70–85 → 288–327 | 0.4–0.6 → 4.8–8.4 |

The heap and the restart got worse. An empty chain opens in 113 to 127 ms instead of 80 to 103.

Each of these changed one thing, in single runs of 30 blocks of mints, where 15% is noise:

| | Import, median ms | CPU µs a mint | Live heap, MiB |
| --- | --- | --- | --- |
| 128 MiB for the database, 160 for trie nodes, a write buffer of 48 | 1,348 | 145 | 299 |
| Without go-ethereum's trie prefetcher | 1,767 | 139 | 342 |
| 288 for the database, 32 for trie nodes | 1,044 | 136 | 358 |
| 48 for the database, 256 for trie nodes | 1,276 | 162 | 283 |
| A write buffer of 12 | 1,376 | 164 | 147 |

We expected larger caches to matter. Over 60 blocks, 640 MiB for the database gave 144 µs against 150. The flat state cannot be turned off, so it was not measured apart from
the path scheme, and neither was deleting our rehearsal of each block. go-ethereum's own rehearsal is not used: it executes every transaction twice.

## In a network

[twenty-peaks](twenty-peaks.md) has the runs. A Brindle follower's folder ended at 921 to 950 MiB instead of 1,153 to 1,169, from about 550. Its peak memory was 2 GB either way.
**Its CPU did not fall:** 119 and 121 s, against 120 and 122. We did not find out why the benchmark's gain was lost. In the network's profile compaction takes 16%, twice its share in a
benchmark of 40 blocks.

## What went wrong

- go-ethereum goes on listing a side branch for one block after it has flattened the layers under it. With 128 layers nobody builds there. With 8, a leader that abandoned a reorg of
  exactly 8 blocks could not execute the next. `Restore` now flushes before it changes branch.
- On a quiet chain the write buffer never fills, so the state on disk can be older than every change that is kept. `Prune` flushes first.

## What still grows

Blocks, receipts, the index of transactions, and the validators' entries. At twenty times peak that is about 0.8 MiB a second on an Ashgrove follower, 1.2 on a Brindle follower, and 1.0 and 2.1 on
their validators. They have no retention. A wiped node, the checker and a rebuilt index all start from the first block, so cutting them would first need a way to copy a state between nodes.
