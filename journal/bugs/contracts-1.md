Status: fixed
Test: scripts/forge test --match-test 'testARivalCannotVoid(AnHonestBatch|TheLaterBatches)'

# A rival with no key made every honest delivery to the Vault revert

**How it showed.** With the burst cap spent by large burns, a rival opened each block by bringing lane 2 up to date, so that honest batches which left
that lane out reverted. A release of 10 waited 187 s, against 11 s. A second way was found while fixing it: a rival spends the bucket first, so that the cap stops
one lane in the first honest batch, and every later batch of that block reverts with `MissingEntries`, its remittances included.

**Cause.** The rule against leaving a lane out protects the Minter's one slot, but applied at the Vault too. And a gap in one lane's run voided the whole batch.

**Fix.** The rule applies only where there is one delivery a block, and keeps no mark that a rival could set. A run that starts after its cursor is passed
over, and is an error only if the delivery consumes nothing.

**Test.** The first test is the original case, whose earlier form failed at 7c56a28. The second reverts with `MissingEntries` on the contracts from before
this change. The invariants forecast both rules.

`TestARivalCannotKeepCoordinatorsFromTheVault` in `lab/sim` plays a rival that opens and closes each block against the real coordinators, under
the default bucket and the original slow one. No remittance waits over 12 s. Its earlier form failed at 7c56a28.

**Cost.** A few gas for each delivery. A new deployment is needed.

**Tried against it.** A second reading removed each of the contracts' 435 guards in turn. Only one went unnoticed, by which an
empty run is no gap, and `testAnEmptyRunLeavesItsLaneOutAndIsNoGap` now notices it. By reading, a rival can make a batch revert at
the Vault only by delivering all of it that fits.
