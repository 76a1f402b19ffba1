Status: fixed
Test: go test -C lab ./checker ./sim -count 1 -run '^(TestClockRunsAgainFromAReorgThatUndoesADelivery|TestReleasesAreOnTimeAfterAReorgThatSpendsTheBurstCap)$'

# P5 is timed to the first delivery, even if a reorg undoes it

**Found by** a reading of the outside check's results.

**How it showed.** To the release that lasted, the p99 was 74.5 s in `peak` and 32.9 s in `surge`. No bridge can prevent the reorg, so what counts is the time from it to the new release.

**Cause.** Nothing measured that time. In the simulation it could reach 30 s after a single reorg, for the causes of [known-15](known-15.md).

**Fix.** Those are fixed. The scenarios' checker reports the time, and `redelivery_p99` limits it. The outside check does not.

**Test.** `lab/scenarios/repeated-reorgs.toml` plays four deep reorgs at 300 burns a second on real processes. The p99 to the release that lasted was 79 s, and the longest time from a reorg 5.1 s.
It passed before the fixes too, since the lab's new branches take most orphans back. After a longer branch and then a reorg of seven blocks, that time was 17.8 s before, and is 5.8 s.

**Cost.** None.
