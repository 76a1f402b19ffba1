Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestATakeoverInSeveralTransactionsIsWatched$'

# No alert came for a loss from a waiting Vault that a gift made up for

**How it showed.** In a second reading of [recovery-36](recovery-36.md). While the dollars were split, a sum was taken from the successor and given to the retired Vault in one block.
monitor.md says that such a loss is missed only if the token does not log it.

**Cause.** The successor's monitor passed over the token's logs for the blocks in which its Vault was waiting.

**Fix.** It reads them. Nothing may leave a waiting Vault, so any outflow raises `suspicious`, as one from a retired Vault does. It does not pause, and the backing is whole.

**Test.** That case, after seven calm minutes of the same move. It failed without the fix.

**Cost.** The monitor of a waiting successor makes the queries for outflows that it would make once open.

**Tried against it.** The other tests of a move, which require that the successor's monitor stays calm.
A second reading undid the fixes of monitor-50 and -51 together, and the test failed. It ran no new case.
A later one had the successor's monitor restart, lose its disk, lag, or read a pruned node, and let the move finish in its absence. The alert came each time, and never for a gift or a transfer of nothing.
