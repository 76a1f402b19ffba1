Status: fixed
Test: go test -C lab ./sim -count 1 -run '^(TestReleasesAreOnTimeAfterAReorgThatSpendsTheBurstCap|TestOnlyTheBurstCapHoldsReleasesUpAfterRepeatedReorgs)$'

# Near peak, lane 2's first releases had a p99 of 137 s beside repeated reorgs

**Found by** an independent recorded run, once: four reorgs of 5 or 6 blocks in 11 minutes, beside lagging nodes, with the default burst cap.

**How it showed.** In the simulation at peak's value, with four reorgs of six blocks 88 s apart, first releases waited up to 96 s. The recorded run was not available, so it is not known that these causes were its own.

**Cause.** Six blocks of peak are worth more than the Vault's bucket, so the block that makes them good empties it. Then:

1. If an orphaned batch reverted in that block, the next had to be simulated there, where it had no room. Both coordinators sent nothing for a whole block.
2. One short interval, as at the end of a longer branch, was taken for the block time. Eight blocks were planned with a twelfth of their refill.
3. A reorg that also undoes the blocks which made the last one good leaves a chain with too few blocks to pay for the traffic.

**Fix.** For the first, the payouts alone are simulated at the Escrow, which has no cap. For the second, one interval alone does not count at the Vault.
With the orphans returned and current nodes, the longest first release fell from 48 s to 25 s. On real processes only the second cause was shown: lane 2's longest wait fell from 24 s to 13 s.

**Limit.** The third is the cap itself, and P5 assumes that it has room. With every orphan lost in each reorg, lane 1 waited up to 72 s, and lane 0 up to 25 s. Only a larger burst cap shortens that, and a thief would gain as much.

**Test.** Both fail without the fixes. The second demands that each block which leaves a release waiting has emptied the bucket.

**Cost.** A batch whose payouts alone were simulated can still revert for another reason, such as a repricing.
