Status: fixed
Test: go test ./internal/engine/sending -run TestADepositIsNotSentOnAStaleNodesWordThatNobodyFilledIt

# With a stale node of the destination, a client sent a filled deposit again at another speed

**Found by** an independent tester. A reorg dropped a filled deposit, and its sender retried without `--fast` while its node of the destination was stuck. The recipient of 900 had 1,799.55. The SDK did the same.

**Cause.** The check for fills took "no fill" from a block that was too old to show one.

**Fix.** Both clients say that they cannot tell, and send nothing. The SDK's test is the scene "filled and dropped" of `TestTheSDKFollowsTheBridge`.

**Cost.** On a route with fills, no client sends or signs a deposit while the destination has halted, or most of its nodes are out of reach. No client knows that a reference is new, so that holds for every deposit.
A node that lags by less than `max_head_age` can still hide a fill, which is part of [refill-speed-3](refill-speed-3.md).
