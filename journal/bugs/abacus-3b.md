Status: fixed
Test: go test ./internal/services/api/... -run 'TestLatenciesAreNotMisledByACatchUp|TestAReplicaThatWasDownDuringACatchUpReportsNoStall'

# A replica that did not watch a catch-up gives a latency from its backdated blocks

**Found by** a second reading of [abacus-3](abacus-3.md), whose entry had called this impossible to fix. It has not been shown on the real programs.

**How it shows.** A delivery that took 1 s after a stall of its source shows as 71 s in `/v1/latency`, and health says `stalled`. No transfer's state is wrong.

**Cause.** A catch-up, nodes that lag and the replica's own absence all leave the same record: a block that was seen long after its timestamp. The replica guessed among them, and otherwise believed the timestamp.
It guessed wrongly in a second case too: a delivery that a destination's stall delayed by 70 s showed as 3 s.

**Fix.** The guess is deleted. A minute with a wait whose first or last block was seen over 20 s late has no figures, and is listed as `unwatched`. Health counts such a wait from the sighting, and is `stale` for the first minute.

**Other options.** Leaving out only the doubtful waits would hide the slow ones from that minute's p99. Reporting the longest possible wait would show a replica's own downtime as the bridge's.

**Cost.** The minutes of a catch-up have no latencies, where the guess was sometimes right. A replica that starts during a true stall says `stale` for a minute before it says `stalled`.
A timestamp that is backdated by less than 20 s still counts, as the manual says.
