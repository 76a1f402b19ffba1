Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestALostCommitIsNoticedThoughOthersHaveWrittenPastIt|TestAPromotedStandbyThatLostNothingNeedsNoRecovery'

# A promoted standby that was behind went unnoticed if another was synchronous

**Found by** an independent test of the operator's tools. Acknowledged payments got 404 from a gateway that was ready.

**Cause.** Any `synchronous_standby_names` was taken to cover every standby.

**Fix.** The replicas record the name and the slot of each standby that it does not list. A promoted server that has such a slot or name needs a recovery ([ledge-3](ledge-3.md)).

**Test.** It fails without the fix, and shows that the synchronous one still needs none. The original case now passes.

**Cost.** If two standbys have no slots, promoting either needs a recovery. Of several that are listed, the operator must still promote the one that is furthest ahead.

**Since replaced.** That fix, its test and its cost are gone. [Receipts](../noticing-a-loss.md) notice the loss whichever standby is promoted, and raise no alarm otherwise. If the replicas stop too, the last seconds are [ops-4b](ops-4b.md)'s limit.
