Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestARivalsDeliveryProvesNothingAfterAReorg$'

# After a reorg, a rival's delivery was taken for proof that the token was not paused

**How it showed.** In the attack on [coordinator-42](coordinator-42.md), a reorg put a rival's delivery, the token's pause and the coordinator's batch in one block, in that order. The coordinator sent two more. Only gas was lost.

**Cause.** A batch that needs the next block's room cannot be simulated, so it goes without if the head has a delivery and refused none of ours. The coordinator had already counted that batch as included, and did not see it refused.

**Fix.** A head at which a cursor has gone back counts as one that may have refused a batch.

**Test.** That case on scripted ledgers. Without the fix, it sent another batch.

**Cost.** By reading, one block after such a reorg, if the caps have no room at its head for any entry.

**Tried against it.** The same attack, the simulation's tests and 2,000 seeds.
In a second reading the test failed without the fix, and nothing was found by reading. The package passed under `-race`, and the outside check's `fees` story, which has reorgs, on real processes.
