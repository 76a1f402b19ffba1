# What the validators agree on, and how one comes back

## A log of entries, not a chain of blocks

A reorg has to look the same from every node, and a lagging or wiped node has to see the orphans too. So what is
replicated is a numbered log whose entries are blocks, whole branches and halts, and the chain is derived from it. One
stream then serves followers, catching up, `lag`, and the checker's feed.

It also keeps Raft small. A snapshot is eight bytes, an entry's number, taken after syncing the chain's database. A
validator that is sent one fetches the entries from the others, as a follower would. The alternative, shipping the
database, is about a gigabyte with 2 million users. The cost is that a wiped node executes all of history again.

## Followers listen to all three

A frozen or cut validator gives no sign, so a follower of just one must wait out a timeout, and a short timeout misfires
on a busy machine. Listening to all three has no timeout on the path, and gets the leader's copy, which is the first. It
costs three times the bytes, and no more executing: a second copy is dropped by its number, undecoded. We did not build
the other.

With Raft's timeouts at 500 ms, killing, freezing and cutting off the leader in turn, under 130 transactions a second, the
longest gap between 1 s blocks at a follower was 1.2 to 1.5 s in five runs. That test strikes just after a block, which
hides up to a second (`TestLosingTheLeaderCostsSecondsAndNothingElse`).

On the full network at peak, the same three faults and a wipe of Brindle's leader left gaps of 1.3 to 1.8 s. Wiped after
140 s, a Brindle validator was ready again in 11 s and an Ashgrove one in 16 s. A validator that had been dead for 15 s took 7 s,
far longer than 15 blocks need. We put that down to the library, which backs off from a dead peer for up to 10 s, by a
constant. It costs the ledger no blocks.

## Elections on a slow disk

That test once saw a gap of 6.58 s, against its limit of 6 s, while other packages' networks ran beside it. The failing run's
logs were not kept, so we had to reproduce it. The first guess was a shortage of CPU, and it was wrong: six copies of the test
on two cores never left a gap above 1.8 s in 30 runs. Delaying every `fsync` with `strace -e inject=fdatasync,fsync:delay_exit=…`
did reproduce it, and the logs then repeated "Election timeout reached, restarting election".

An election took up to six synced writes, one after another: the term, the vote's term and the vote's candidate, first on the
candidate and then on the voter. Bolt syncs twice for each. The candidate gave up after 0.5 to 1 s, and started from the beginning.

| Longest gap between 1 s blocks | 60 ms for an fsync | 120 ms |
| --- | --- | --- |
| Before | 2.5 to 5.5 s in 6 runs | all 6 runs failed: two with gaps of 19 and 35 s, and four by timing out |
| The candidate waits 1 to 2 s (84cb6a6) | 2.4 to 3.0 s in 6 runs | 3.6 to 13.0 s; 4 of 6 runs failed |
| **That, and a vote is saved in one write** (a05abb9) | 2.2 to 3.6 s in 6 runs | 3.2 to 4.0 s in 6 runs |

A silent leader is still noticed after 0.5 to 1.5 s, so a failover that needs one round is as quick as before. We did not lengthen the
timeout further, because every lost round costs that much of the 5 s. For the same reason a vote request is now retried when it
meets a pooled connection to a validator that has since restarted, which used to cost a round. A disk that needs much more than
120 ms for an fsync will still miss the 5 s. The test and its limit are unchanged. The timeout has since been made to grow when votes are slow
([ledgers-23](bugs/ledgers-23.md)).

## A wrong clock

The leader waited until its own clock showed the head's timestamp plus a block time. If that clock was 30 s slow, the ledger stopped
for 30 s, and Raft saw a healthy leader. If it was 30 s fast, the leader stamped a block in the future, and the ledger stopped
when the clock was put right or another validator took over.

| Option | Trouble |
| --- | --- |
| A leader that finds the head in its future resigns | It cannot tell whether its own clock or its predecessor's was wrong, and a fast clock goes unnoticed. |
| Pace blocks by the monotonic clock alone | The ledger never stops, but a fast clock's timestamps get into the chain, and the monitor relies on those. |
| **Use the median of the validators' clocks, and pace by the monotonic clock when that fails** | Each validator reads the others' clocks once a second. |

Only the last was built. A reading counts against a validator's own clock only if the time that the request took cannot explain
the difference, so a slow link changes nothing. In `TestAWrongClockDoesNotStopTheLedger` a block took 30.4 s before the change.

## Any node may be behind any other

`TestProgramPausesAThiefAndSaysSo` once failed with `BridgeNotPaused()` on resume. It saw the pause through the monitor's node, and
`network.Transact` then estimated the resume's gas on the first validator. A validator lets an entry out before it applies it, so
even the leader can be behind a follower. Lagging the first validator gave the same error every time. `Transact` now asks the
leader for a barrier, and waits until its validator has reached it. The monitor's test is unchanged.

## Shorter branches and catch-up

A shorter branch takes the latest timestamps of the blocks that it replaces. With the earliest, the next slot would be overdue, and
the chain would grow again at once. Two habits of the lab were safe only while a reorg kept the chain's length. It retried a reorg
whose answer was lost, so the request now has an idempotency key. And it bounded each reorg's depth from the head, so random
reorgs and chaos now count from the highest block there has been. The order to catch up is in the log, so it survives a failover.

## A validator that has forgotten

Raft assumes that a disk keeps what was synced. Suppose A and B commit blocks while C is down; then A dies, and B returns
wiped, or restored from a backup. B and C elect a leader that lacks published blocks. This is no theory: with the guard
taken out, `TestValidatorThatLostBlocksElectsNobodyWhoLacksThem` forks the ledger at block 5.

| Option | Trouble |
| --- | --- |
| Remove the validator and add it back as a non-voter | It needs to know that it has forgotten, and a leader to do it. |
| No vote until its own log has caught up | Only a leader can catch it up. Two restored validators, or three copied to new machines, would never elect one. |
| After every start, ask both others, and support no candidate behind either | Safe in every case. But with one validator dead, an ordinary restart of a second stops the ledger until the first returns. |
| **The same, but only on a disk that is empty or a copy** | It must recognise a copy. |

The last was built first, and then replaced by the third: a restore in place keeps the seal ([ledgers-2](bugs/ledgers-2.md)).
By its contents, an old copy is exactly the disk of a validator that was down for a while. But no copy of a file keeps its
inode and change time, so the Raft database records those of an empty file, `seal`, once the log has caught up. A false
alarm costs only the asking. What escapes is a rollback below the file system, such as a volume snapshot; the manual says
to delete the seal then. The validator also adopts the others' highest term and treats its vote in it as cast, or it could
vote twice, or acknowledge a deposed leader.

## Power loss

Raft syncs every entry; the chain's database is synced only before a snapshot lets Raft forget. The test puts an early
copy of the chain's database back on all three validators at once, and they rebuild every published block from their Raft
logs. We have not cut the power to a real machine.

## When a block was published

The time cannot be inside the entry, which is written before it is committed: a leader frozen in between would backdate
it by seconds. And a validator that thaws or replays its log learns of entries late. So each validator stamps an entry
when it lets it out, and the feed takes the earliest of the three.
