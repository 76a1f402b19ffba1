Status: fixed
Test: go test -C lab ./sim -count 1 -run '^Test(AGapInTheNoncesIsClosedBeforeMoreIsSent|PeakKeepsP5WhenRequestsOfGroupsAreLost)$'

# If one request of a group was lost, the rest were left behind a gap in the nonces

**How it showed.** At ee10c79, seed 86015813 (`storm`) ended with "bad batch at tick 278: nonce 135 was sent to ashgrove, and nonce 134 never was". That gap was closed within the second, and cost nothing.
When the case was staged, and the repeat was lost too, it did cost something. At a base fee of 400 gwei and peak, with every fiftieth nonce lost twice, releases waited 47 s and 22 batches reverted.

**Cause.** There were two.

- Beyond 16 batches in flight, up to 32 go at once ([coordinator-25](coordinator-25.md)). If one and its repeat were lost, those behind it were planned anew. The plan allowed for the fees of a replacement, so it made smaller batches,
  and not the same calls that [coordinator-40](coordinator-40.md) lets go again unchanged. Near `max_fee_gwei` they could not replace the old ones. Nothing more was sent until the next block, and each refusal made the batches smaller.
- The simulation's check is older than groups. It wanted every lower nonce to have reached the node first, which requests that travel together cannot ensure. Sending them one by one would bring coordinator-25 back.

**Fix.** The coordinator remembers the batches from the lost one on, and sends the same ones again if their signatures still count and they would still do their work. A refusal, or anything that calls for a simulation, ends that.

The check now also sees the requests of the same group that did not arrive. Outside that group it still fails whatever is sent behind the gap, except the cancellation of a transaction that is already there.

**Test.** Without the coordinator's fix, the first test's case `and_its_repeats` has 988 of 1,501 releases in the next block, and the second has a p99 of 47 s. With it that is 13 s, and nothing reverts.
Under the old check, the first test's cases in a group fail with the seed's message. The seed is in `seeds.txt`.

**Cost.** None.

**Tried against it.** 24 runs at half of peak, at 150 to 400 gwei, with 5% and 15% of all sends lost, with two coordinators, a distant one, and a base fee that swings. No wait rose, and the longest fell from 32 s to 24 s.
Four planted bugs are found as bad batches: skipping a nonce in a group, not repeating a lost request, and going on behind one, alone or in a group.
A second reading lost requests of groups up to 26 times running, in 30 runs at 250 to 480 gwei, with reorgs, large transfers, a second coordinator, a rival or a rising fee. The oracle accepted all.
The longest wait was shorter than without the fix in 18 of the 29 that could be compared, by up to 60 s. It was longer in four, by up to 18 s. In three of those more requests were lost. Under such losses it still reached 70 s.
