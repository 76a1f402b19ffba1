Status: fixed
Test: go test ./internal/services/gateway/store -run 'TwoStandbys'

# A promoted standby that was behind was trusted for its name

**Found by** reading the fix of [depot-5](depot-5.md), and shown by these tests. The gateway was ready on a server that could lack acknowledged payments.

**Cause.** A listed `cluster_name` cleared a promoted server, although a copied file gives it to any standby. And two standbys that connect under one listed name both counted as synchronous, although the primary waits for one.

**Fix.** Only the slot clears a promoted server. Standbys that share a name count as not synchronous.

**Test.** Both fail without the fix. The first uses real servers, and the second only the rule.

**Cost.** Of two standbys without slots, or with one name, promoting either needs a recovery.
