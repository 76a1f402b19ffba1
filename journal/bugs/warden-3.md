Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestALostCommitIsNoticedThoughOthersHaveWrittenPastIt|TestAPromotedStandbyThatLostNothingNeedsNoRecovery'

# A synchronous standby that had once reconnected needed a recovery when promoted

**Found by** an independent test of the fix of [ledge-3](ledge-3.md). It had no slot.

**Cause.** Its dead connection showed beside the new one, and so counted as a second standby.

**Fix.** A namesake without a slot counts once it has lasted two minutes, which is twice the default `wal_sender_timeout`.

**Test.** It has that case, for the rule alone. The original case now passes.

**Cost.** A real second standby of that kind is not known for its first two minutes.

**Since replaced.** That fix, its test and its cost are gone. [Receipts](../noticing-a-loss.md) notice the loss whichever standby is promoted, and raise no alarm otherwise. If the replicas stop too, the last seconds are [ops-4b](ops-4b.md)'s limit.
