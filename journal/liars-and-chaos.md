# Liars, poison and chaos

## A liar is a process
**Problem.** A lie must overlap with any other fault on its target: a killed liar is silent, a frozen one hangs, and
a lagging node makes an eager one late.

| Option | |
| --- | --- |
| A goroutine in `run`, with the target's links redirected to it | Not built. It would have to imitate each of kill, freeze, wipe and rewind. |
| `trestle-lab liar`, run from the honest process's config | Chosen. To the supervisor it is one more counted hold, and no other verb had to change. |

The price is a restart at each end of a lie, which took 0.1 to 1.1 s at light load, and evidence that has to go
through a file, because a liar ends by SIGKILL.

A liar that does nothing would pass every scenario. So the forgers all invent the same transfer, and the colluding
coordinator knows it: with three of them the run must fail as `forged`, and with three eager ones as `premature`.
`TestAQuorumOfLiarsFailsTheRun` holds them to that.

## Poison is a proxy
A node cannot be replaced in that way, since a poisoned validator must go on voting, and the checker must go on
seeing the truth. So its links lead to a proxy, which retells the outbox block by block. A real signer signed its
inventions in both directions, and halted in both once the node told the truth again.

That halt stays. From inside, a node that has stopped lying looks exactly like a reorg deeper than the lane.

## What the liars found
Both were in the coordinator, and cost time and not money. 20 transfers a second each way, on a busy machine:

| Fault | Release p99 before | After | Change |
| --- | --- | --- | --- |
| `trickle`, with 12 s blocks | 34.1 s | 16.1 s | The standby holds a rival to every batch that it could have sent, not only the first. It gives way only when its *last* batch in a block was beaten. |
| `poison` on both leaders for 30 s, with 1 s blocks | 28.0 s | 4.0 s | When something final stays unsigned for 3 s, the coordinator turns to its next node. |

I had expected the trickler to hurt on Brindle, where there is a slot to take. It hurt on Ashgrove, where there is
none: it did just enough to keep the honest coordinator watching, and each look cost a block.

For the poisoned node I first meant to act on proof, a quorum's signatures over something that our node contradicts.
But we ask the signers only for what follows our own count, which the poison has raised, so in quiet traffic the proof
may never come. Turning to another node needs no proof, and costs one call when the signers are merely down.

What is left: with two of a coordinator's three nodes poisoned and the third two or more blocks behind, it waits.
Holding on to a node that is behind would instead slow every recovery from a plain outage.

## Chaos
The first generator passed 40 seeds of 40, which said little: with five signers and two coordinators, one that never
recovers goes unnoticed. Now seven runs in ten end with every spare gone, and there are up to 25 faults instead of 15.
Eventual delivery also says nothing of P5, and never pausing nothing of the monitor, hence the kinds `timely` and `theft`.

| Search | Runs | Failed |
| --- | --- | --- |
| `any`, while the generator and the lab were being changed | 72 | 3 |
| `theft` | 27 | 3 |
| `timely` | 12 | 0 |
| `any`, seeds 1 to 50, with the APIs among the targets, four at a time in about 9 minutes | 50 | 0 |

All six failures were the lab's own, in `rotate`, `steal` and `lag`: each assumed that no other fault was in its way.
Chaos found nothing in the bridge that the two scenarios above had not.

## At peak
`lab/scenarios/hostile.toml` passed on its first run, on a machine that was busy with other networks. The worst minute's
p99 was 9.5 s for mints and 24.9 s for releases, and all 7,043 stuck deposits were refunded. When the active
coordinator turns hostile, the standby loses one of Ashgrove's blocks in finding that out, so releases have about 5 s
to spare.
