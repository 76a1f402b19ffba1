Status: open
Test: go test -C lab ./sim -count 1 -run '^TestBatchesThatMeetAfterAStallHaveAKnownCause$'

# After a stall of Brindle, two of a coordinator's batches meet in one block, which the simulation does not accept

**How it shows.** In seed 203007, a coordinator sends two batches of mints about a second apart while Brindle makes no blocks. Both land in the next block, and the second reverts with `AlreadyDeliveredInThisBlock`, which costs its gas. The simulation stops there.

**Cause.** A replay that printed `maySendEarly`'s inputs confirmed it. While a node jittered, a batch planned on block 339 landed in block 341, so `noteLateNews` began its 600 blocks of sending by the clock.
Brindle then stalled after block 345. The coordinator, which was near its node, took the overdue block for late news and sent one batch early, and no more.
[The manual](../../docs/coordinator.md#signers-nodes-and-clocks) states this cost: "If it was the producer that was late, the batches that meet in its block revert".
The oracle excuses an early batch only from a distant coordinator.

**Why it is open.** It is 1 of 6,000 seeds, and costs one batch's gas. The seed shows no wrong transfer before it stops. Until the block comes, a stall and late news look the same to the coordinator,
and always waiting would lose blocks when the news is late. An excuse in the oracle must not cover every overdue block: it would have to find the earlier late batch on the chain, and that has not been written.

**Test.** A scripted history with one late batch and then a stall, which is expected to fail. It replaces the seed, which took another course once [attest-8](attest-8.md) had changed the requests to the feeds.
The seeds in [last-searches.md](../last-searches.md) now play other histories too, so they show the bug only at 530cbd75.
