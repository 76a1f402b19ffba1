Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestSample$'

# The simulation allowed 66 s for P5, charged no tips, and ended every fault before it demanded delivery

**How it showed.** 26,000 seeds passed while [coordinator-1](coordinator-1.md), [-2](coordinator-2.md), [-4](coordinator-4.md), [-5](coordinator-5.md) and [-7b](coordinator-7b.md) were there.

**Fix.**
- The bound on a wait is at most 30 s for services near their nodes. Distant ones still get twelve round trips more.
- Tips are charged, a coordinator has 20 ETH, and two nodes in three cap fees.
- In half of the runs a fault that P5 allows for lasts while delivery is demanded. In one, both coordinators' first node withholds logs, and they must turn to another.
- The hostile coordinator and the dawdler call `deliverPart`, which leaves cursors between checkpoints.
- `delivery_test.go` plays peak at life size, with the default limits.

**Test.** The sample fails unless it reaches each of the new states, which no seed could reach before. The life-size tests found the stall of coordinator-5 under geth's cap, and
showed coordinator-7b and [contracts-3](contracts-3.md).

Under the new bound, a seed showed that the oracle wanted an entry delivered whose confirmations a shorter branch had taken before any quorum signed it. Such an entry is now due once it is final again.

**What it still lacks.** `ethrpc.Nodes` chooses among live nodes with goroutines and timers, so it is not simulated. `TestOneBadNode…` covers it.

**Cost.** Seeds tell other stories than before. The package's tests take about twice as long.

**Tried against it.** A second reading ran 3,000 new seeds, which passed. It read the excuse for lost confirmations: that holds only while the source's present height does not make the entry final and no quorum has signed it, and the drain
still waits for the entry. Without it, seed 7022665 fails. No test had peak beside large deposits at the Minter, which hid [coordinator-17](coordinator-17.md).
Of 4,000 more seeds, two failed through the simulation's own fault. At 9200469 its monitor had the default `min_block_time` of 12 s on a ledger with 4 s blocks, against the manual, and now gets 1 s there. At 9202202
the oracle missed a rival's delivery as the cause of a revert, because parts ahead of that batch overshot in the rehearsal. Both are in `seeds.txt`.
