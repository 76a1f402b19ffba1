Status: open
Test: go test -C lab ./sim -count 1 -run '^TestBatchesThatMeetAfterAStallHaveAKnownCause$'

# After a stall of Brindle, two of a coordinator's batches meet in one block, which the simulation does not accept

**How it shows.** In seed 203007, a coordinator sends two batches of mints about a second apart while Brindle makes no blocks. Both land in the next block, and the second reverts with `AlreadyDeliveredInThisBlock`, which costs its gas. The simulation stops there.

**Cause.** It is not confirmed. By reading, `maySendEarly` took the overdue block for late news and sent by the clock, a cost that the coordinator's manual states. The oracle excuses an early batch only from a distant coordinator.

**Why it is open.** It is 1 of 6,000 seeds, and shows no transfer that is wrong or late. If the reading is right, the oracle should also excuse a batch that was sent while a block was overdue.

**Test.** That seed, which is expected to fail.
