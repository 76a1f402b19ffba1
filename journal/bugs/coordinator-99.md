Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestALargeReleaseGoesThroughAtTheMaxFee$'

# At the max fee, making way keeps a large release out block after block

**How it showed.** Under the least burst cap, with the base fee at 85% of `max_fee_gwei` and steady traffic, a burn of 250,000 was still waiting after 358 s, when the run ended. That was at a541f0c.

**Cause.** From about 79%, each batch tips the max fee, so nothing can replace it. `makeWay` abandoned them all the same. By reading, their inclusion then calls for a simulation at the head, which has no room for the large release.
A small batch goes first in its place, and it all happens again.

**Fix.** A coordinator makes no way if its first batch tips the max fee. The large release opens the next block.

**Test.** Its longest wait was 97 s, and is now 20 s.

**Cost.** In some histories a large release is later than it was ([coordinator-102](coordinator-102.md)). Reverts rose in four of the ten histories below, at worst from 49 to 188.

**Tried against it.** In its author's ten histories at that fee, near, far, with lost requests, restarts or a rival, the large releases' longest wait fell in each, and no other lane's grew by over a second.
Ten at 76% were unchanged. What was left is [coordinator-100](coordinator-100.md), and now [coordinator-103](coordinator-103.md).

A second reading saw the test fail without the fix, and played 66 histories at 85%: one or two coordinators, near or far, with restarts, lost requests, a rival or a swinging base fee.
The large releases' longest wait fell by over 2 s in 48, and grew in 13. A smaller lane's grew by over a second in three, all far and with restarts, by up to 12 s. That was not traced.
Reverts fell from 6,244 to 2,969 in all, and a lone coordinator had none. They rose in eight histories, in seven of which no lane's longest wait grew. The eighth is one of those three.
In 18 more, with blocks of 3,000,000 gas and four remittances a second, reverts rose in nine and no longest wait grew. Blocks that other traffic fills were not tried.
