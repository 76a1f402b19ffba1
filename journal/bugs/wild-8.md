Status: fixed
Test: go test ./internal/services/gateway/store -run TestACommitThatAnyClientMayHaveConfirmedIsNotAcknowledged

# A logical subscriber passed for the database's standby

**Found by** an independent tester of 0.4.0, from public reports of Patroni.

**How it showed.** Both standbys were lost while another server subscribed to an unrelated table. Ten payments were acknowledged with no standby, and `/readyz` said 200.

**Cause.** Without a standby, Patroni's strict mode sets `synchronous_standby_names = '*'`, which any replication client satisfies.

**Fix.** A commit fails if that setting has a `*` just before or just after its wait. The second reading matters, since the change of the setting is what ends the wait.

**Not chosen.** Asking which client confirmed: PostgreSQL hides `sync_state` from the gateway's role. Allowing `*` while no subscriber is connected: one can connect during the wait.

**Cost.** A server that was set to `*` by hand must list its standbys. After a failover, acknowledgements also wait for Patroni to name the new standby, which takes up to its `loop_wait` of 2 s.

**What stays.** PostgreSQL signals its processes one after another. If the subscriber's process reloads and confirms before the gateway's session is signalled at all, that one commit passes. This was reasoned, and not seen.
