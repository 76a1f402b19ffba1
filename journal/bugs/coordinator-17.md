Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestRemittancesKeepUpAtTheMinterBesideWhales$'

# Large deposits that a cap held back took every other block of the Minter

**How it showed.** At peak with the default limits and caps, 60 deposits of 25,000 a second gave the remittances a p99 of 49 s, although lane 0 had room. With five of 250,000 a second as well, it was 54 s.

**Cause.** Lanes with a backlog took equal turns. A lane that the bucket stops mints little, but its turn is the block's one delivery, and every other block gives lane 0 only 245 mints a second.
The second case came with the fix of [contracts-3](contracts-3.md), which gave lane 2 every other block for its opening. Without that, its p99 was 17 s.

**Fix.** While lane 0 has more than one delivery can take, a lane that a cap holds back waits four more blocks for a turn or an opening. That leaves lane 0 at least two blocks in three.

**Test.** Both cases, with p99s of 14 s and 12 s. Undoing the part for turns fails the first, and undoing the part for openings fails the second. The large deposits must still get three quarters of the refill.

**Cost.** Under a bucket that fills in less than six blocks, such a lane is slower while lane 0 has a backlog: by an eighth at a burst cap of 2,000,000. A standby steps in needlessly more often, and
up to 27 batches reverted in six minutes, against 11.

**Tried against it.** Eight mixes of large deposits under three burst caps, beside peak: the remittances' p99 was at most 17 s, where it had been up to 61 s.
A second reading ran two small burst caps, near and far, with and without the fix, and found no lane starved. Under the least cap, lane 1 pays more than the cost above: in two minutes it got 146 mints against 205,
and from 500 ms away 25 against 144, while lanes 0 and 2 gained. From that far, the simulation's remittances fall behind peak with or without the fix (36 s to 48 s within five minutes, beside large deposits, with it).
The coordinator's own model, whose clock is ten times finer, keeps them under 10 s with the usual mix. The difference was not traced.
