Status: fixed
Test: scripts/forge test --match-test testALoweredBurstRefillsInItsRefillTime

# A lowered burst cap stalled every lane

**How it showed.** After 36,000,000 had been spent and the burst cap lowered to 300,000, the bucket stayed empty for over 75 minutes, at either end.

**Cause.** What had been spent of the larger bucket had to be refilled at the smaller one's rate.

**Fix.** `Caps.spend` limits what is missing from the bucket to its size, and a change of caps applies that limit.

**Test.** It fails at both ends without that limit.

**Cost.** None.

**Tried against it.** A second reading ran the test and the removal of each guard. By reading, neither lowering the caps again and
again nor a successor's smaller bucket makes any room at once.
