Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestATipAtTheLimitDoesNotSustainItself$'

# After one very dear block, a coordinator paid `max_fee_gwei` for as long as blocks stayed full

**How it showed.** The fix of [coordinator-63](coordinator-63.md) caused it. In a model, others take one block at 480 gwei, and then fill the rest of each at half a gwei. Releases take over half of a block.
They still tipped 500 gwei 40 blocks later, and had paid 984 ether, against 98 to 122 before that fix. It was not played on real processes.

**Cause.** The floor was an eighth above that block's median, which is more than `max_fee_gwei` allows. So the median that its own batches set was always below the floor, passed for the crowd's, and renewed it.

**Fix.** A median renews the floor only if it is not what one of the coordinator's transactions paid in that block, and is below the most that it could pay.

**Test.** That case, with one coordinator and two. It fails without the fix.

**Cost.** None known. The floor still lasts 16 blocks: see [coordinator-72](coordinator-72.md).

**Tried against it.** The 240 random histories of coordinator-63, and the simulation's tests. By reading, a standby whose `max_fee_gwei` is above the leader's keeps its floor, but pays it only after a takeover.

In a second reading the test failed without the fix. For the waits under a fee cap, see [coordinator-75](coordinator-75.md).
