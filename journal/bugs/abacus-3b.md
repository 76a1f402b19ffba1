Status: open
Test: go test ./internal/services/api/index -run TestAReplicaThatWasDownDuringACatchUpGivesNoWrongLatency

# A replica that did not watch a catch-up gives a latency from its backdated blocks

**Found by** a second reading of [abacus-3](abacus-3.md), whose entry had called this impossible to fix. It has not been shown on the real programs.

**How it shows.** A delivery that took 1 s after a stall of its source shows as 71 s in `/v1/latency`. By that reading, health can also say `stalled`. No transfer's state is wrong.

**Cause.** Such a replica cannot tell a catch-up from nodes that were away, and lets the timestamps stand.

**Left to try.** It could say that it cannot tell. No fix has been built. Leaving out every wait that it did not watch would also empty the history of each replica that is new or rebuilt.
