Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestTheTipStaysLevelInBlocksThatAreTooSmall$'

# While blocks stay too small for the traffic, two coordinators' tips creep up

**How it shows.** In a model whose blocks hold five sixths of the releases, the tip rises by an eighth in every other block, without end but `max_fee_gwei`. Delivery goes on at the blocks' pace.

**Cause.** A standby cannot tell that backlog from a slow rival's, so both send. When one has delivered the other's batches, the other replaces them, and a node wants more for any replacement.

**What was tried.** Leaving the spoiled batches in the mempool only halved the rise, and was taken out. Letting the standby rest would let a slow rival break P5.

**Until then.** Stop the standby until the backlog has cleared.

**Tried against it.** A second reading stopped a coordinator from matching its rival's tip. After 40 blocks the tip was 3.2 gwei and not 8.8, which still fails the test. That was not kept: the model's node always suggests 1 gwei, where a real one would follow the rise.
