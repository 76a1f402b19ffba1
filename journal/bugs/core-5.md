Status: fixed
Test: go test ./internal/services/coordinator -run TestAQuorumIsKeptUntilALaggingSourceNodeReachesIt

# A coordinator whose source node is 8 s behind throws away every quorum

**Found by** an independent test of the core. With two small burns a second, releases had waited 127 s when the run ended, and the coordinator was `ready`.

**Cause.** A quorum that was merely beyond the node's newest entry counted as disputed, and was discarded after 2 s. Newer ones took its place, and each was discarded before the node reached it.

**Fix.** Only a quorum that the node's entries contradict is discarded at once. One that the node has yet to reach is kept for 10 minutes, and the coordinator still turns to another node meanwhile.
When over 256 pile up, the oldest and the newest are kept.
