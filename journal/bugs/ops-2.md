Status: fixed
Test: go test ./internal/services/gateway/treasury -count 1 -run 'DeliveredBeforeARepairedReorg'

# After a repaired reorg and a restart, the gateway sent no deposit

**How it showed.** An independent test of the operator's tools dropped a delivered batch by a reorg past the first lane, and repaired the bridge. New payments stayed `queued`.

**Cause.** That of [gate-8](gate-8.md).

**Fix.** The batch now stays open, and is sent again. That alone would deliver it twice, so after a repair it goes without the members that were delivered.

**Test.** Without the second rule the recipient gets 4 of 3. In the original case a new payment now succeeds, and the first has paid 700 once.

**Cost.** One read of a batch that is sent across a repair.
