Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestAStandbyThatMissesHeadsSeesThroughASlowRival$'

# A standby that missed some of the Minter's heads left a backlog to a rival at half pace

**How it showed.** Seed 85004160 (`flood`) was late. A rival delivered in every other block, and the standby sent nothing for blocks 46 to 86, although it had a step before most of them.
The change to the simulation for [coordinator-43](coordinator-43.md) hid it, since a near coordinator now misses hardly a head there. A real one misses heads whenever reading one takes over a second.

**Cause.** In a backlog, a standby expects seven eighths of a batch from its rival in each block, but it counted only the heads that it saw. One that saw three in four expected little more than half pace.

**Fix.** At the Minter it also counts up to two blocks between one head and the next.

**Test.** In a model at peak, a standby that saw every other head left 43 blocks in a row to such a rival. It now leaves no more than the 23 of one that sees them all, and the longest wait fell from 20 s to 12 s.
With the simulation as it was before coordinator-43's change, the seed fails without the fix and passes with it.

**Cost.** By reading, a standby that misses heads takes over from a distant leader as readily as one that does not.

**Tried against it.** Three paces of the rival, with every second or fourth head missed, and at four distances. No wait rose. From 1.5 s away mints are late either way ([coordinator-31](coordinator-31.md)).
In a second reading the test failed without the fix. In 15 cases, a leader up to 900 ms away had a standby that stalled in every third block, at peak or behind a backlog. Waits and reverts were those of 560b19e.
