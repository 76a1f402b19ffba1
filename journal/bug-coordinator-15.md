Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestTheTipStaysLevelInBlocksThatAreTooSmall$'

# While blocks stay too small for the traffic, two coordinators' tips creep up

**How it shows.** In a model whose blocks hold five sixths of the releases, the tip rises by an eighth in every other block, without end but `max_fee_gwei`. Delivery goes on at the blocks' pace.

**Cause.** A standby cannot tell that backlog from a slow rival's, so both send. When one has delivered the other's batches, the other replaces them, and a node wants more for any replacement.

**What was tried.** Leaving the spoiled batches in the mempool only halved the rise, and was taken out. Letting the standby rest would let a slow rival break P5.

**Until then.** Stop the standby until the backlog has cleared.
