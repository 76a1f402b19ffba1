Status: open
Test: go test -C lab ./sim -count 1 -run '^TestDistantCoordinatorsKeepP5AtAContestedMinter$'

# Coordinators far from their Brindle nodes fall behind peak if the Minter's blocks are contested

**How it shows.** In the simulation, with both coordinators 500 ms from their nodes, a rival that takes only the blocks that they are about to use makes mints wait 53 s, and the backlog grows. At 200 ms the p99 was 36 s.
At 500 ms a burst of 200 of the largest deposits is enough, with no rival: the p99 was 42 s, and 30 s at e7ea31b.

**Cause.** Peak needs eight of the Minter's twelve blocks. A distant coordinator reaches about two in three once its batches have met another's, since it then spaces them out, and simulates before it sends again.
The larger lanes' turns take from those.

**Why it is open.** The fix of [coordinator-30](bug-coordinator-30.md) took 50 s to 36 s at 200 ms, and changed nothing at 500 ms. Nothing else was built. It needs a coordinator that keeps a batch in every block from afar while it is losing them.

**Until then.** Run one coordinator near its Brindle node. A deposit that waits past its deadline is refunded.
