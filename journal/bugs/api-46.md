Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAReplicaThatCannotReadATagIsNotHealthy)$'

# A replica that could not read an idle ledger's tag stopped counting a wait, and did not say so

**How it showed.** In a further reading of [api-41](api-41.md). The destination made no blocks, and its node gave its head but refused the tag. After 70 s a final transfer had waited 0 s, and the replica was not `behind`.
By reading, the health is then `ok` if the signers are up.

**Cause.** The failure ended each step before the replica noted that it was current. That counts as behind only if the nodes have a block that the index lacks.

**Fix.** It is behind once the tag has been unreadable for 2 s.

**Test.** That case, which failed without the fix. Once the tag can be read, the health is `stalled`.

**Cost.** Such a replica ends its streams, and denies nothing.

**Tried against it.** The test also checks that the node's error is not shown.
A second reading saw its test fail with the fix undone.

**Since then.** The wait is now counted by the clock. Such a replica reports the reason `stale`, and still answers as of its blocks.
