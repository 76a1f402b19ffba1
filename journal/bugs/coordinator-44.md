Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestARivalsDeliveryDoesNotStandInForASimulation$'

# A rival's delivery stood in for a simulation, and the coordinator sent into a paused token

**How it showed.** In the attack on [coordinator-42](coordinator-42.md), a coordinator that had seen the token's pause revert its batches sent two more. Only gas was lost.

**Cause.** After a reorg it got no answer to a simulation, and risked one batch. That reverted, since others had done its work. The coordinator saw the cursors where it wanted them, and stopped simulating.

**Fix.** At the Vault, only a simulation, or the receipt of a risked batch that succeeded in the head, ends the simulating.

**Test.** That case on scripted ledgers. Without the fix, it sent another batch.

**Cost.** While its node cannot simulate, the batches behind a risked one also wait for its receipt.

**Tried against it.** The same attack, the simulation's tests and 2,000 seeds.
In a second reading the test failed without the fix, and nothing was found by reading. The package passed under `-race`, and the outside check's `fees` story on real processes.
