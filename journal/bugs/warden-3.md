Status: fixed
Test: go test ./internal/services/gateway/store -run TestOfTwoStandbysWithOneNameNeitherIsTrusted

# A synchronous standby that had once reconnected needed a recovery when promoted

**Found by** an independent test of the fix of [ledge-3](ledge-3.md). It had no slot.

**Cause.** Its dead connection showed beside the new one, and so counted as a second standby.

**Fix.** A namesake without a slot counts once it has lasted two minutes, which is twice the default `wal_sender_timeout`.

**Test.** It has that case, for the rule alone. The original case now passes.

**Cost.** A real second standby of that kind is not known for its first two minutes.
