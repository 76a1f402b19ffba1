Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestTheTipStaysLevelInBlocksThatAreFarTooSmall$'

# While blocks are far too small for the traffic, two coordinators outbid each other

**How it shows.** In a model whose blocks hold 42% or 58% of the releases, the tip reaches `max_fee_gwei`, or over a quarter of it, within 80 blocks. It did so before the fix of [coordinator-15](bug-coordinator-15.md) too. Delivery goes on.

**Cause.** A coordinator gives way only to a rival that does half of the work. It outbids one that does less, since a stranger could otherwise hold it off with a token delivery. Here its twin does less although it fills the block.

**Why it is open.** A second reading had a coordinator give way to any rival that delivers 16 entries in a second full block. That passes this test, but lets a stranger who fills every other block hold releases to an eighth
of the traffic, instead of the half that [coordinator-27](bug-coordinator-27.md) then allowed. Late releases are worse than wasted gas, so it was not kept. Comparing the rival with the coordinator's own last full block would let a stranger use one nearly empty block to excuse a slow pace, which would trade wasted gas for late releases.

**Until then.** Stop the standby until the backlog has cleared.

**Tried against it.** A further reading ran the test after the fix of [coordinator-27](bug-coordinator-27.md), and with each of the two rules that [coordinator-41](bug-coordinator-41.md) describes. The tip reached `max_fee_gwei` all three times. It built no rule aimed at this bug.
