# On separate machines

**Problem.** On one machine a round trip is free, a killed process keeps its page cache, and 26 processes share the
cores. So it cannot show whether a power cut loses anything, what distance costs, or where the ceiling is.

These runs are of early versions. [measured-version-1.md](measured-version-1.md#on-separate-machines) has later ones, in which ten times
peak and 2,000 single transfers a second keep P5, and a cold coordinator mints within 4 s.

## Layout

Twelve virtual machines a network, laid out by [`plan`, `up --host` and `run --attach`](../docs/lab.md#several-machines).
**Every machine was 80 ms of round trip from every other**: operators, validators, coordinators, the monitor and the
load alike. A new TCP connection took 82 to 88 ms. Only a service and its own nodes were close.

| Machines | Each runs | Cores, at peak | Cores, above peak |
| --- | --- | --- | --- |
| 3 | a validator of each ledger | 4 | 8 |
| 5 | a signer and its two nodes | 4 | 8 |
| 2 | a coordinator | 1 | 2 |
| 1 | the monitor and its two nodes | 2 | 8 |
| 1 | the load and the checker | 2 or 4 | 8 |

Each core came with 4 GiB. From 096bf48 on there were two API servers too, beside two validators at peak and beside the
monitor above it; nothing here judges them. Traffic went through tunnels, with 60,000-byte packets, that used the
machines' own cores. The processors were AMD EPYCs whose speed varied: Ashgrove blocks of one size took 3.6 s to build on one
and 5.2 s on another. So read a difference of a third between two single runs with care.

The scenarios are in [`lab/scenarios/hosts/`](../lab/scenarios/hosts). The reports, with the injected faults added and release latencies thinned to each 12
seconds' worst, are `journal/results/hosts-*.json`. Block times, depths and durability were the defaults, and every run was
drained to its last transfer.

## Partitions, power cuts, full disks and new machines

`outages.toml` is 16 minutes of peak, with a 6-block reorg of Ashgrove at 70 s and a 2-block one of Brindle at 150 s.
A power cut killed the processes without closing their connections, and threw away every write not yet synced.
A replaced machine was destroyed, and came back with the plan's folder alone. Either way, `up` was then run again.

| At, s | For, s | Timetable A |
| --- | --- | --- |
| 20 | 75 | operators 4 and 5 cut off, through the reorg |
| 110 | 50 | one way: operator 1 is not heard, and operator 2 does not hear |
| 175 | 30 | one way: coordinator 1 is not heard |
| 220 | 40 | split: three operators, a coordinator and the monitor with one validator, the rest with two. No quorum |
| 285, 320 | 20 | one way: validators 1 are not heard; then validators 2 do not hear |
| 355, 385 | 10 | power: operator 1; then all five |
| 430, 465, 500 | 10 | power: each pair of validators in turn, which hit both leaders |
| 540 | 8 | power: all six validators |
| 559 | 12 | power: both coordinators and the monitor |
| 578 | 78 | operator 5's disk is full |
| 583, 663 | 45 | operator 2 is replaced; then validators 2 |
| 808 | 45 | operators 1 and 3 cut off, so that the quorum needs the new operator 2 and operator 5 |
| 878 | 12 | power: all eleven machines |

| At, s | For, s | Timetable B |
| --- | --- | --- |
| 15 | 86 | signer 5's own volume is full. It is restarted on it, and then wiped on it |
| 20 | 70 | operators 1 and 2 cut off, so that the quorum needs signer 5 |
| 120 | 60 | 3% of all packets lost, and 40 ms of jitter |
| 212 | 10 | power: all operators, with their disks slowed to 50 operations a second beforehand |
| 250, 290, 330 | 20 | cut off and then powered off, so that nobody gets a reset: each pair of validators in turn, with operator 1, operator 2 and coordinator 1 |
| 385, 394 | 6, 3 | power: all validators, on slowed disks; and again while they recover |
| 445, 495 | 30 | one way: coordinator 1 and the monitor hear no validator; then coordinator 2 does not hear three signers |
| 540 | 36 | validators 2 cannot reach validators 1; then validators 3 |
| 583, 641, 710 | 53 to 81 | replaced: the monitor, coordinator 1, and operator 3, which loses power while it catches up |
| 636 | 69 | the leaders' disk is full, and then they lose power |
| 810 | 17 | power: two validators of three |
| 902 | 40 | operators 1 and 2 cut off, so that the quorum needs the new operator 3 |

| Run | Commit | Violations | Finalized, and all ended | Mint p99, max | Release p99, max |
| --- | --- | --- | --- | --- | --- |
| `outages-1`, A | 4dc299a | none | 570,070 | 35.9 s, 36.9 s | 40.6 s, 46.6 s |
| `outages-2`, B | 1ff76ef | none | 569,630 | 21.6 s, 22.6 s | 31.7 s, 36.5 s |
| `outages-3`, A | e0086b2 | none | 569,469 | 41.8 s, 42.7 s | 46.2 s, 56.7 s |

No ledger was ever paused. The percentiles include the stretches with no quorum, no coordinator or no ledger, in which P5
promises nothing. The slowest transfers became final just as all eleven machines lost power.

- **Published blocks survived** every cut. The checker reads each block as it is published, and all later ones built on them.
- **No signer forgot a signature.** In the second and third runs a reader followed all five feeds, and each signer's record
  was read after every power cut, before its restart. All 36 records, from 18 cuts, covered all that had been served.
- **A signer on a full volume** went on signing, and did so after a restart too. Wiped on it, it served nothing and said
  why, and it signed again within 3 s of getting room. When the whole machine's disk filled, the nodes stopped and the
  signer abstained; they came back with their data.
- **A new machine** executes the whole history: 76 to 124 s for ten to thirteen minutes of peak. That grows with the ledger.
- **A cold coordinator takes 16 to 23 s** on one core at this distance. Before it delivers, it reads some 32 Ashgrove blocks'
  worth of logs for each direction. That shows only when both start at once. Not changed.

## One hour at peak

`hour.toml`, at 4dc299a, with all five signers up: 2,159,565 transfers, no violation. Mint p99 was **4.14 s** (max 4.53) and
release p99 **12.99 s** (max 13.26). `hosts-hour-usage.csv` has each minute's CPU, memory and disk.

| | Minutes 10 to 20 | 30 to 40 | 50 to 60 |
| --- | --- | --- | --- |
| Mint: the median block's p99, and the worst's | 3.37 s, 4.53 s | 3.42 s, 4.08 s | 3.28 s, 4.18 s |
| Release: the worst second's p99 | 12.88 s | 13.08 s | 13.19 s |
| Signer 1: cores, MiB | 0.030, 109 | 0.026, 110 | 0.030, 111 |
| Coordinator 1 | 0.060, 115 | 0.064, 116 | 0.062, 115 |
| Monitor | 0.088, 42 | 0.100, 42 | 0.086, 40 |
| Signer 1's Ashgrove node | 0.22, 1,661 | 0.22, 1,685 | 0.28, 1,702 |
| Signer 1's Brindle node | 0.22, 982 | 0.22, 992 | 0.27, 1,014 |

Latency and the services are flat. The nodes are not quite: from the first column to the last they gained up to 132 MiB, and
their disks reached 2.8 to 3.1 GiB for Ashgrove and 3.6 to 3.8 GiB for Brindle.

Three signers were killed and wiped, at 15, 29 and 57 minutes. From its start until its feed again served the newest checkpoint
that it had served before, in both directions, each took **6.7, 7.4 and 7.3 s**. The highest memory of any signer, 121 MiB,
was a wiped one's.

## Above peak

The caps were scaled with the load: by 5, 7 and 10. So were three settings, by editing the plan's configs and the nodes'
environment: `gas_limit` to 8,000,000,000, `max_entries_in_flight` to 100,000 (12 s of 2,000 burns are more than its default),
and `GOMEMLIMIT` to 8 GiB, all of which an Ashgrove node then uses. All five signers were up.

| Each way, a second | Run | Commit | Mint p99 | Release p99 | |
| --- | --- | --- | --- | --- | --- |
| 1,500 | stopped after 3 minutes | 0fe29a7 | | | Ashgrove took 730 deposits a second: fix 1. Default `gas_limit`, heap and entries in flight |
| 1,500 | `five-peaks-before` | before d4b4064, with fix 1 | 16.1 s | 15.0 s | P5 holds |
| 1,500 | `five-peaks` | 096bf48 | **11.4 s** | **14.8 s** | P5 holds |
| 2,000 | `ceiling` | d655380 | 17.1 s | **49.7 s** | **P5 missed.** All the load was offered, and every transfer ended once |

`climb.toml` has four steps of two minutes. Each figure is the p99 of the step's worst second, and a step inherits the backlog
of the one before. Both runs fail with `load_not_offered`, because Ashgrove fell behind, and with nothing else: all 2,221,095
transfers ended, once.

| Each way, a second | `climb-before` (f5584d8): mint, release | `climb` (096bf48): mint, release |
| --- | --- | --- |
| 1,750 | 19.8 s, 22.2 s | 15.1 s, 22.4 s |
| 2,000 | 37.4 s, 106.7 s | 21.1 s, 23.1 s |
| 2,500 | 69.8 s, 86.7 s | 37.2 s, 60.4 s |
| 3,000 | 44.2 s, 119.1 s | 32.9 s, 90.5 s |

Mints look better in the last step only because fewer deposits got into blocks.

### What was in the way

1. **The validators' intake** (965caee). We had expected the Minter's slot to fail first. A profile showed 60% of a validator's
   time in one lookup, under the pool's lock: whether a reorg had dropped the transaction. The key's neighbour on disk was
   a block of megabytes, which every miss decompressed. The set is now in memory.
2. **Four round trips before each batch** (d4b4064). A Brindle block that carries a batch leaves about half a second to send
   the next, and the coordinator often missed every other block. It now makes two, and reads the settlement afterwards.
3. **A tip that followed itself** (6bbd9a0). Once Ashgrove's blocks were full, releases all but stopped for over a minute.
   The blocks showed batches tipping 0.001 to 0.007 gwei against the users' 1: a node suggests a tip from each block's
   cheapest transactions, which were ours. A batch that is passed over now outbids that block's median. Always paying the
   median was rejected on paper, since on Brindle our own batches are the median, and it would ratchet.
4. **Waiting for logs** (096bf48). With each Ashgrove block the coordinator stopped to download some 24,000 logs, none of them
   final yet. With a backlog it used 8 or 9 of 12 Brindle blocks. Fetching them in the background made that 10 or 11.

### The ceiling: P5 between 1,500 and 2,000 each way, and throughput at about 2,050

P5 held for five minutes at 1,500, and for two at 1,750 and at 2,000. We took the last for the answer, and were wrong: held for
five minutes, 2,000 missed it. 1,750 was not held for five.

**The limit is the size of an Ashgrove block.** The ledger keeps a block's body to 7,340,032 bytes, under Osaka's limit of 8 MiB.
A deposit is 246 bytes of it and a release 52, so 12 seconds hold 24,600 of each. The full blocks of the climb had 29,764
deposits and no batch, or fewer of one and more of the other, and deposits then waited over a minute in the pool.

At 2,000 the blocks are 97% full with nothing wasted, so releases compete with deposits for room, and the coordinators handle
that badly. After a success the tip sinks back toward the users', a batch is passed over, and all those behind it are planned
and sent anew, while the older ones may still land. By the eleventh block the standby had stepped in too. The blocks of `ceiling`
carried about 990,000 entries to deliver 601,000, and the copies took the room that was short. **This is not fixed.** To try next: keep the
tip up while blocks are full, and replace a passed-over batch with the same entries.

Two more limits are close behind:
- **The Minter's slot.** One 128 KB batch a block is 2,450 mints a second. At 10 or 11 blocks of 12 it is 2,040 to 2,250, and
  with 3,000 burns in each Brindle block the coordinator was back to every other one.
- **Execution.** A full Ashgrove block took 3.6 to 5.9 s to build, of the 6 allowed, and 4.2 to 6.5 s to reach a signer's
  node. That import is also most of a mint's wait for its first batch.

The services were not the limit. Between 1,750 and 3,000 a second a signer used 0.13 cores and at most 569 MiB, the active
coordinator 0.26 and 702 MiB, and the monitor 0.26 and 116 MiB.

3,000 + 3,000 needs smaller transfers on both ledgers, and was not reached. On Ashgrove, `depositMany` takes 128 bytes a deposit,
which would fit, but the load does not use it. On Brindle it would take entries of 43 bytes with no block missed, or a ledger
that accepts larger transactions. Neither was built.
