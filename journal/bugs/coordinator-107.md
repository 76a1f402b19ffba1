Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestADistantCoordinatorCatchesUpThroughANodeThatServesFewBlocksOfLogs$'

# A distant coordinator is slow to read a backlog through a node that serves only a few blocks of logs at a time

**How it shows.** In seed 92001426 of the simulation. 400 deposits lie in 10 blocks, spread over 96, under one signed checkpoint. The only coordinator is a standby, 1.2 s from its nodes, and its Ashgrove node
serves five blocks of logs in a query. A rival delivers two deposits in every block. After a restart the coordinator needs 58 s, where the oracle allows 51 s. Nothing is lost.

Its queries show that 34 s go on reading the deposits. The standby's patience then takes 8 s, and getting past the rival 16 s. If the node's limit is lifted at the restart, the seed takes 33 s and passes.

The test needs no rival. Twenty deposits, nine blocks apart, are minted so long after the services come back:

| Distance | Blocks in a query | Time |
| --- | --- | --- |
| None | 5 | 6 s |
| 500 ms | 5 | 16 s |
| 1.2 s | 5 | 45 s |
| 1.2 s | 10 | 49 s |
| 1.2 s | 100 | 10 s |

**Cause.** A `LaneReader` finds the node's limit by halving, at two round trips each, and tries a wider range again after some successes. Each run points back only to the lane's previous change, so within a narrow range
it walks back to the cursor and then forward, at about one round trip each way for every block that has deposits. Nothing can be sent until a lane is read up to a signed checkpoint.

**Why it stayed open.** No fix was built. It is only a delay, after an outage, and needs both the distance and the limit. Reading several narrow ranges at once should cure it, but the signers, the monitor and the commands share that reader.

**Fix.** A `LaneReader` reads up to 16 narrow ranges forward in one round trip. The test's case takes 22 s, and 51 s with that switched off. `TestNarrowRangesAreReadTogether` counts the round trips.
