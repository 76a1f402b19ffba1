Status: open
Test: none, since it has not been reproduced

# Near peak, lane 2's first releases had a p99 of 137 s beside repeated reorgs

**Found by** an independent recorded run, once: four reorgs of 5 or 6 blocks in 11 minutes, beside lagging nodes, with the default burst cap.

**Suspected cause.** Six blocks of releases at peak are worth about 14,000,000, and the Vault's bucket holds 12,000,000. Releases that are made again spend it, and lane 2 is served last.

**Tried.** In the simulation at peak with the default caps, two reorgs of six blocks, 96 s apart, each lost all of their deliveries. The longest first release rose to 20 s in lane 1 and 23 s in lane 2, against 12 s in lane 0.
That fits the suspicion, but stays within P5. It has not been played again on real processes, or with lagging nodes.
