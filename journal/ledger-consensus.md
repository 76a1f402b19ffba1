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
