Status: open
Test: go test -C lab ./sim -count 1 -run '^TestEveryRevertedBatchHasAKnownCause$'

# In two seeds, a batch of mints reverts for a reason that the simulation does not accept

**How it shows.** `make sim` fails on seeds 3526 and 6530. In each, one small batch reverts, which costs its gas. The simulation stops there.

**Cause.** Neither is traced, and either may be the oracle's mistake.

- In 3526 the error is `ShortDeliveryTooSoon`. By reading, the coordinator planned on an old head, at which the Slot would refuse the short batch ahead. That batch came later, succeeded, and spent the ration.
- In 6530 the error is `BridgePaused`. The bridge was paused while the coordinator's node was down, and the batch went just after that node, which was also slow, came back. The oracle holds that the pause had been read by then.

**Why it is open.** They are 2 of 7,400 seeds, and neither shows a transfer that is wrong or late.

**Test.** Both seeds, which are expected to fail.
