Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReplicaOnAnOldBranchDoesNotEndAStreamForGood$'

# A replica on an old branch told a stream that final blocks had been replaced

**How it showed.** In one of 200 random histories against [api-21](api-21.md). A stream moved to a replica whose node was on a branch that had been replaced, and no shorter than the true one.
It got a 410, "A reorg has replaced blocks of Ashgrove that were final", which was false, and tells a receiver to give up its place.

**Cause.** The replica took its own branch for the true one, even at heights that were not final on it.

**Fix.** That is a 503 until the replica's own branch is final as far as the stream's.

**Test.** That case under a finality tag, which failed without the fix. The history passes too.

**Cost.** After a reorg that is too deep, the 410 comes only once the new branch is final there.

**Tried against it.** The test of that 410 passes unchanged.
A second reading saw its test fail with the fix undone.
