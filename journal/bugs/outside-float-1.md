Status: fixed
Test: go test ./internal/engine/sending -run TestABatchKeepsTheOrdersThatTheNewestBlockHasFunded

# Instant payments lost their turn just as the float was refilled

**Found by** the outside story `gateway`, in [the whole run](../outside-runs.md) at 46767612. About 90 instant payments had waited for the float. Its refill was minted in block 70, later payments were paid from block 71, and those that had waited only in block 83.
Each was paid once.

**Cause.** The gateway planned them into a batch as soon as it saw the refill. The sender's own look at the head can be 100 ms old. At the block before the refill the batch would revert, so it went without its orders,
and they returned to the queue once that was final. The record shows the empty batches and the return. That the sender's head was old is inferred, and the test reproduces it.

**Fix.** A batch remembers the block at which it was checked. For two seconds, the sender leaves out no order at an older block.

**A limit remains.** If a reorg takes the refill away after the plan, the batch rightly goes without its orders, and later payments can pass them. docs/limits.md says so.
