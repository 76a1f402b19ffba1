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
| 2903 | After a reorg to a shorter branch, the monitor paused an honest bridge | Kept. On the new branch the delivery *is* early, and excusing that would excuse a thief who is early by less than the lane's depth |
| 8402, 1594 | A coordinator on its own had a batch revert: it counted on the burst cap's stopping a lane, and the cap refilled | Kept. Waiting for the refill would hold up the other lanes every time, where this costs a block now and then |

The planner, the flights and the duty were expected to give the most, and gave only that last row, though 400 seeds run
every statement of `plan.go`, `flight.go` and `duty.go`.

The byte-level fuzz tests found nothing in 15 s each. Both overflows lay behind replies that parse perfectly well, and
showed only once such replies went on into the services.

## Where the oracle was wrong

- It wanted delivery at once after a repair (11 of 3,000 seeds). Signers take up an epoch only when it is final.
- It called a pause false after a too-deep reorg that had moved an honest delivery into an older block. The first
  guess was that the *source* had lost confirmations; the trace showed the destination.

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
