Status: fixed
Test: go test ./internal/services/gateway/store -run TestALinkWhoseBatchesArePrunedIsNoSignOfALoss

# A node that lagged by more than the retention made the gateway say that it had lost data

An independent tester found it in the review of 0.4.0, with `max_head_age` above `retention`. All replicas answered 503 `needs_recovery`, also once the node had caught up.

**Cause.** A link was known only by the batch that follows it, and pruning deletes that batch. An unknown link counts as a lost one.

**Fix.** Pruning keeps 8 bytes of each link, in `gateway_pruned_links`. A ledger that shows one of those says nothing about a loss. If a reorg has really gone back that far, the leader's next batch cannot run, and it stops the route as before.

**Not chosen.** A limit by block or by time would have to guess which links are older than all that is kept, and a wrong guess hides a real loss.

**Cost.** One row for each linked batch, for ever: about 70 bytes on PostgreSQL, by its layout. Links that 0.4.0 pruned stay unknown, which matters for `max_head_age` after the upgrade.
