Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestFollowerOfALostBranchExitsWithTheReason$'

# A follower on a lost branch said that it had caught up

**How it showed.** Two validators were wiped while the third was down. A follower that held the lost blocks became ready, and
served them for ever.

**Cause.** It compared entry numbers and no hash, and took being ahead of the leader for being level.

**Fix.** A node tells the leader its last entry and its head, and the leader says whether its log was ever there. The node asks
before it becomes ready, and whenever it has had no entry for 2 s. If not, it exits with the reason and keeps its folder, which
may be the only copy.

**Test.** A follower that keeps running, one that restarts ahead of the ledger, and one that restarts behind it. It failed with
the verdict ignored.

**Cost.** A change of protocol. A follower that keeps running serves its branch until there is a leader to ask, and for up to 4 s
more.

**Tried against it.** A second reading looked for a false verdict by reading: a node ahead of the leader, a deposed, lagging or
stopping leader, and entries without blocks. The barrier and the checks after it cover each. Its tests passed under `-race` on a
busy machine.
