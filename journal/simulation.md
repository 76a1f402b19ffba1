# The simulation: what to keep real, and what it found

A scenario on real processes takes a minute or more, and cannot reach a day's rollover or an hour's backlog. The aim
was 10,000 seeds in five minutes on 16 cores, which is half a CPU-second for each.

## What to keep real

The services were already step-driven, with the time passed in, so they run unchanged. The question was the ledger.

| Option | Why, or why not |
| --- | --- |
| `chaintest`, the scripted ledger | No EVM. The planner's forecast of the inbox is the least tested code, and would be checked against a copy of itself |
| The lab's own node | Goroutines, Raft and a wall clock: no replay |
| go-ethereum's EVM over states that are copied and never hashed | Chosen. Real bytecode and gas. An empty block shares its parent's state, and each call's answer is kept for the eight services that ask it |

Only the third was built. The first 200 seeds took 22.6 CPU-seconds, 0.11 each, so nothing was tuned. Most of that
comes from scale: lanes 2 to 11 deep, checkpoints of 1 to 8 entries and caps of a few whales reach the same states as
peak traffic does. One seed in a hundred has the real depths and block times.

Each storm enables a random share of the faults. With all of them on at once, a run mostly tests being down.

## What it found

| Seeds | Finding | Outcome |
| --- | --- | --- |
| 8 of the first 200 | A follower stood still for up to 96 blocks on a node that keeps only as much state as the manual asks | Found by a review in the same hour, and fixed there |
| 130 | A node that left out the oldest logs asked for made a signer sign checkpoints that nobody else has | Likewise |
| Among the first 1,200 with garbling nodes | A head numbered 2^64-1 made `chain.Pages` spin for ever | Fixed. It hung the search too, which now reports a seed that does not end |
| 2 of 10,000 | A cursor of 2^64-1 crashed the monitor | Fixed |
| 2903 | After a reorg to a shorter branch, the monitor paused an honest bridge | At first the oracle excused it. That was wrong, and the monitor was fixed: see [below](#excuses-that-hid-defects) |
| 8402, 1594 | A coordinator on its own had a batch revert: it counted on the burst cap's stopping a lane, and the cap refilled | Kept. Waiting for the refill would hold up the other lanes every time, where this costs a block now and then |

The planner, the flights and the duty were expected to give the most, and gave only that last row, though 400 seeds run
every statement of `plan.go`, `pending.go` and `failover.go`.

The byte-level fuzz tests found nothing in 15 s each. Both overflows lay behind replies that parse perfectly well, and
showed only once such replies went on into the services.

## Where the oracle was wrong

- It wanted delivery at once after a repair (11 of 3,000 seeds). Signers take up an epoch only when it is final.
- It called a pause false after a too-deep reorg that had moved an honest delivery into an older block. The first
  guess was that the *source* had lost confirmations; the trace showed the destination.
- It called a bridge stalled when the simulation itself had not let a healthy signer look for a new epoch for 25 s (seed 8743).
  Each look was a 30% draw with no bound, where a real signer looks twice a second. With no fault under way, the gap is now at most 10 s.

## Planted bugs

All nine are found within the first 120 seeds, and eight of them within the first ten. Two first attempts taught something:

- A planner that never takes a lane to be behind passed more than 700 seeds. It falls back on proving the cap anew in
  each batch, which wastes bytes but delays nobody. Removing that fallback is found at seed 6.
- A signer that ignores a contradiction was caught first for publishing what its disk did not cover. To show that the
  check for contradictions can fire, the planted signer now forgets its record too.

## The full search

At cda03d5, seeds 1 to 10,000 all pass: 16,503 simulated days in 2 min 1 s, with 12 workers on a busy machine, and 0.11
CPU-seconds a seed. Of them, 4,928 reached an expired deadline, 3,690 spent a cap again on a later day, 1,041 had a lane
overtake a backlog, 92 had the real depths, and 19 had the pause over a shorter branch.

## Excuses that hid defects

A review found three places where the simulation passed because it did not look.

**The false pause.** The oracle excused a pause after a shorter branch, and no seed drew a sequencer's catch-up blocks.
Both are normal on real chains. The excuse is gone, both are now faults, and a new story has little else. Against the monitor
of 7c56a28, that story gave a false pause in 51 of 300 seeds with reorgs alone, and in 87 of 300 with stalls alone. The old
faults had reached one in 19 of 10,000. The fix is in [the monitor](monitor.md).

**Reverted batches.** Eight contract errors were excused in every run that had a fault or a second coordinator, and every
error was excused once keys were stolen. Two replacements were considered:

| Option | Why, or why not |
| --- | --- |
| Excuse an error only if a matching fault was drawn in the run | Not built. A storm draws most faults at some time, so this would excuse nearly as much |
| Replay the batch on the head that it was planned for, then look on the chain for the event that causes that error | Chosen (c9c06f6). The simulated node remembers which head it last showed, so the coordinator needs no hook |

Three new planted bugs waste gas and delay nobody: sending to a paused inbox, sending the Minter two batches for one block,
and forgetting the batches in flight. The old oracle passed each of them for 1,000 seeds. The new one finds each within 15.
It also names two older planted bugs, in the handling of reorgs, at their first wrong batch, before they stall anything.

The check's first version missed one real cause, in 1 seed of 2,000: a batch can depend on one ahead of it that a rival had
already doomed, and then the replay fails too.

It also found a defect in the planner, in 2 seeds of 5,000. A batch in flight carried a large entry that the burst cap was to stop.
The cap refilled, the entry got through and used the room, and the next batch reverted with `NothingDelivered`. We first taught the
oracle that cause (ed0ba2a), and then removed it again and fixed the planner. It now sends a pipelined batch only if the batch still
delivers something without that room. The price is that a lane 1 payout can wait one more Ashgrove block while the cap is stopping
lane 2. Remittances do not wait, since the other lanes cannot spend their reserve.

Seed 8544 showed a second one. The batch that a refill is known to revert with `LaneLeftShort` took the batches behind it along.
The planner now sends nothing behind such a batch. That can cost every lane one Ashgrove block, once, when a lane falls behind.

**The read-ahead.** In production the coordinator fetched Ashgrove's newest logs in a goroutine, and the simulation ran without
that option. Removing it would have given up about two of Brindle's twelve blocks under a backlog
([separate-machines](separate-machines.md)). Instead the coordinator hands the read to its caller as a task (7aa9a1c). Production
starts a goroutine for it, and the simulation runs it after a random number of steps, which may be after its block was orphaned.

**The result.** At d9e1cdb, seeds 1 to 20,000 all pass: 32,361 simulated days in 3 min 30 s, with 12 workers on a busy machine.
In a run of the first 10,000 just before, a shorter branch took confirmations from a delivered entry in 772 seeds, a delivery landed
in a catch-up block in 1,206, and the monitor had to pause, and did, in 1,067. At that commit requests took no time and replies had no
limits. [simulated-distance](simulated-distance.md) says how both were added.

## Where the tests' time goes

The package took 22.6 minutes of CPU, most of it in the staged cases at peak. A profile of four of them had 29% in the oracle, which walked a lane back to its start for each lane checkpoint.

| Change | Share of those four before |
| --- | --: |
| Each item also points to a far ancestor | 29% |
| An estimate undoes its transaction in place of copying the state | 6% |
| A lane's list is copied once for each block, and not for each log | 4% |
| The collector runs a quarter as often | 10% |

Together they took those four from 69 s to 38 s, and the package to 13.8 minutes, with unchanged fingerprints. Nearly half of the rest is the EVM. A seed with several routes gains little: a third of it is the Reader's `status`, which depends on each block's time.
A planted bug takes about 10 s to compile and link, and then usually a second or two to find. Trying four at once took six of them from 52 s to 19 s.

## Seeds with several routes

| Build | Seeds | Failed |
| --- | --- | --- |
| 9e6259a2 | 2000110000 to 2000111499 | Two, both [faults of the coordinator](bugs/routes-seeds-2.md) |
| 20b7b464 with the fix of those, whose simulated code is that of 8ece46df | 2000110000 to 2000111749 | None of 1,750 |

No build has yet passed 10,000. A seed takes about 2 s of a busy core, so that needs five and a half hours of one. Three earlier failures were [the simulation's own mistakes](bugs/routes-seeds-1.md).

Nearly every block was asked for the Reader's `status` and for its `statusAndBooks`, which together took 37% of a run. The simulated node now cuts the first out of the second, and its calls take 25%.
Three sets of ten seeds, timed alternately on a busy machine, went from 21.4, 19.9 and 19.5 s of CPU to 18.9, 16.4 and 18.2 s. Eight seeds kept their fingerprints with that change alone.
Of the thirty, two changed. Both have the fault "tips stay high", which the same commit corrected.

What is left is flat: 14% in decoding the status by reflection, 10% in signatures and 7% in estimates of gas.
Reusing an empty block's status would save about a tenth more. It was not built, because the caps depend on the time in ways that the node would have to guess.
