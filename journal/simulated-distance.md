# Distance and limits in the simulation

The first simulation passed 20,000 seeds while a signer 500 ms from its node fell behind without limit, and while one large block
could stop all deposits. It could see neither, because a request took no time and a reply had no size.

## Making a request take time

| Option | Why, or why not |
| --- | --- |
| Run a step at once, add up its round trips, and keep its loop idle for that long | Not built. Every request of a step would see the same chain, and a signature or a transaction would appear before the requests that led to it had returned |
| Real goroutines under `testing/synctest` | Not built. The scheduler would choose the order of goroutines that wake together, so a seed would not replay. It would also tie `trestle-lab sim` to package `testing` |
| A coroutine (`iter.Pull`) for each loop, suspended until its reply is due | Chosen. Only one runs at a time, so a seed replays. Blocks, reorgs and crashes happen in the middle of a step, and a signer's three loops overlap as they do in production |

The round trips and the limits are counted by `bridgetest.Provider`, which the unit tests use too. A service with no distance runs
without a coroutine. The tasks of one `Parallel` call run in turn and see the same second, and the call then waits as long as its slowest task.

A tick is a second, so a request of 200 ms would never outlast one. Each piece of work therefore starts at a random moment of its second.

A coordinator now reads its destination in the background, so the last head that its node showed is no longer the one that it plans on.
The oracle could have asked the coordinator, but would then have trusted it. It watches the requests instead, and takes the last block whose
nonce and state had both arrived when the step began.

## What it found

Of the first 10,000 seeds, 29 failed, and two more did once those were fixed. Each defect has a unit test, listed in [bugs](bugs.md).

| Seeds | Finding | Fix |
| --- | --- | --- |
| 3012 and three more | A garbled count of 2^64-1 overflowed the sum by which a signer decides to save its record, so it published what its disk did not cover | The signer refuses such a count |
| 5303 and two more | The smallest backward search still named two chunks. Behind a provider that returns one, 70 refunds in a block stopped the lane for good | The second chunk is dropped at the smallest page size. Raising the simulated limit would have hidden the floor |
| 97, 2924 and others | A fee bump looked only at the first pending batch, and paid for the reverts of the others | The planner checks them all. A first fix, to plan again whenever a cursor had moved, missed a reorg that takes a batch's room |
| 230, 3818, 6868 and others | A paused token reverted batch after batch. The old oracle excused any number of those | The coordinator also simulates after an abandoned batch and after a reorg, and sends nothing behind a batch that it could not simulate |
| 4399, 5365 | Two late blocks in a row made the coordinator plan for too long a refill | It takes the shortest of eight block times, and not of two |
| 5862 | Each new epoch gave a signer new log readers. At 1.2 s from a node that serves 5 blocks a query, learning that again stalled delivery | The readers outlive the epoch |
| 9527 | A rival that used every third block won one race after each takeover, so the standby stepped down and granted it the patience again | A rival that fails twice must win two blocks in a row |

The oracle lacked three true causes of a revert: a reorg that undid the token's unpausing (seed 465), a deposit that expired while its
batch waited seven hours (1214), and a block that came sooner than those before it, so that the batch ahead stopped short (4583).

One allowance went away. The old signer could contradict itself about an entry that the destination had consumed, and the new one may not.
The check of P4 now covers the burst cap over every interval, besides the daily cap.

An honest batch reverted with `LaneLeftShort` in only 2 of 2,000 seeds, so the sample can no longer require that. It requires that the
hostile coordinator meets the error, and a planted bug shows that the oracle catches an honest one that ignores the rule.

## Planted bugs

There are 21, of which nine are new. A standby that any progress satisfies passed at first, in a version that only lowered what it expects
of each lane. The rival then missed blocks by accident of the order within a tick, and the Vault was held only to the Minter's pace. The rival now
acts just before each block, the Vault's bound is tighter, and the bug now clears every deadline at any progress. It is found at about seed 180.
We did not find the weaker version within several hundred seeds; `coordinator.TestAStandbyTakesOverFromARivalOfAnyPace` is the guard for that logic.

## The result

At 5cc752e, with the first five findings fixed, 9,998 of seeds 1 to 10,000 passed. The other two are the last rows of the table.

With those fixed too (7c40c9b), all 10,000 pass: 12,290 simulated days in 4 min 28 s, with 10 workers on a busy machine. A reply outlasted
its tick in 4,498 seeds, a provider refused a range in 7,870, a reply in 142 and a fee in 911, a rival dawdled in 291, and a reorg crossed a change
of confirmations in 601. Every planted bug is found within 180 seeds.

The bound on delivery has no term for searching old blocks. A wiped signer that is far from a provider of very short ranges needs a few round trips for
every 16 ranges of backlog, so a longer search may exceed the bound. No seed has shown that yet.
