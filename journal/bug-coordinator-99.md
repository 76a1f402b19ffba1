Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestALargeReleaseGoesThroughAtTheMaxFee$'

# At the max fee, making way keeps a large release out block after block

**How it showed.** Under the least burst cap, with the base fee at 85% of `max_fee_gwei` and steady traffic, a burn of 250,000 was still waiting after 358 s, when the run ended. That was at a541f0c.

**Cause.** From about 79%, each batch tips the max fee, so nothing can replace it. `makeWay` abandoned them all the same. By reading, their inclusion then calls for a simulation at the head, which has no room for the large release.
A small batch goes first in its place, and it all happens again.

**Fix.** A coordinator makes no way if its first batch tips the max fee. The large release opens the next block.

**Test.** Its longest wait was 97 s, and is now 20 s.

**Cost.** None was seen in waits. Reverts rose in four of the ten histories below, at worst from 49 to 188.

**Tried against it.** Only by its author. In ten histories at that fee, near, far, with lost requests, restarts or a rival, the large releases' longest wait fell in each, and no other lane's grew by over a second.
Ten at 76% were unchanged. What is left is [coordinator-100](bug-coordinator-100.md).
