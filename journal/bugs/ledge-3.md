Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestALostCommitIsNoticedThoughOthersHaveWrittenPastIt|TestAPromotedStandbyThatLostNothingNeedsNoRecovery'

# A promoted standby that was behind was trusted for its name

**Found by** reading the fix of [depot-5](depot-5.md), and shown by these tests. The gateway was ready on a server that could lack acknowledged payments.

**Cause.** A listed `cluster_name` cleared a promoted server, although a copied file gives it to any standby. And two standbys that connect under one listed name both counted as synchronous, although the primary waits for one.

**Fix.** Only the slot clears a promoted server. Standbys that share a name count as not synchronous.

**Test.** Both fail without the fix. The first uses real servers, and the second only the rule.

**Cost.** Of two standbys without slots, or with one name, promoting either needs a recovery.

**Since replaced.** That fix, its test and its cost are gone. [Receipts](../noticing-a-loss.md) notice the loss whichever standby is promoted, and raise no alarm otherwise. If the replicas stop too, the last seconds are [ops-4b](ops-4b.md)'s limit.
