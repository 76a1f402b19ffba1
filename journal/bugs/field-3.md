Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'TestARestartOnANewTimelineNeedsNoRecovery'

# A clean restart under Patroni was taken for lost data

**Found by** an independent test on real Patroni and etcd. After a planned stop of a pair, or a restart of a lone member, the gateway answered 503 `needs_recovery` with 81 of 81 payments stored.

**Cause.** Patroni starts every server as a standby and promotes it, so the same disk gets a new timeline. The gateway took a new timeline for a promoted standby.

**Fix.** It no longer looks at timelines or standbys. [The journal](../noticing-a-loss.md) has the rule that replaced them, and what that gives up.

**Test.** It promotes a lone server, and fails without the fix. The original case passes in both forms.

**Cost.** A commit a second from each idle replica on PostgreSQL.
