Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestACoordinatorMakesUpForTheFirstBlockOfACrowd$'

# A block lost to a sudden crowd makes releases late, if blocks have little to spare

**How it shows.** It breaks T1 and T9, and needs no attacker. In a model, others begin to fill every Ashgrove block at the going tip or more. If a block holds one and a half times the releases, they wait 35 s or so, with one coordinator or two.
With a twelfth to spare, they wait 71 s with one and 37 s with two. In blocks that hold three times the releases, they wait 24 s. The 35 s and 71 s were the same at 560b19e. It was not played on real processes.

**Cause.** Not the first block, which costs only 12 s. A bump wore off by a sixteenth with each batch that succeeded, and one block has a dozen. So the tip was back at the crowd's after one block, and later ones were lost too.
The coordinator could not know better, since it did not read a block's gas limit.

**Fix.** A block that used three quarters of its gas counts as full. After one that left releases out, the coordinator offers at least an eighth more than its median tip, for as long as blocks stay full (`crowd.go`).
That floor follows the median down but never up, so it cannot chase its own tip or a twin's. It ends at the first block with room, or after 16 whose median was not below it. After any full block the coordinator also adds a wei, to win ties.

**Test.** The first case was an expected failure, and now waits 23 s. `TestACoordinatorStaysAboveACrowdOnlyWhileItLasts` has a crowd at five times the node's suggestion, and checks that the tip returns to that.

**Cost.** One `eth_feeHistory` for each full block, and an eighth more tip than the crowd. Where releases take over half of blocks that stay full, one dear block sets their tip for 16, and not for 30 s ([coordinator-72](coordinator-72.md)).

**Tried against it.** 572 cases of the model, before and after this fix together with those of [outside-14](outside-14.md), [coordinator-53](coordinator-53.md) and [outside-12](outside-12.md). They had one coordinator or two, 0 to 500 ms from their nodes.

| Cases | Of | Late before | After |
|---|---|---|---|
| A crowd at 0 to 5 times the going tip, in blocks that hold 1.08 to 3 times the traffic | 96 | 35 | 0 |
| The leader is lost for a minute in such blocks | 108 | 41 | 0 |
| A slow twin, and one short block | 36 | 18 | 1, at 31 s |
| A stranger who delivers some, and whose tip is steady or grows up to threefold a block | 120 | 71 | 49 |
| A stranger who takes some blocks at any tip | 112 | 52 | 44 |

In these, no wait of 30 s or more grew by over a second, and one went from 29 s to 30 s. The other 100 had blocks too small for the traffic, and some of those got worse: see [coordinator-54](coordinator-54.md).

Of 240 random histories of crowds, strangers, short blocks and pauses, 128 were late before and 38 after, and none that is late grew by over 1.5 s. They found one fault in the first version: the added wei hid that older batches only tied, so those were not bumped
(`TestBatchesFromBeforeACrowdAreBumpedThoughNewOnesWouldWin`). The simulation's blocks state no gas, so its seeds were run with three in four marked as full. Nothing was played on real processes.

In a second reading, the tests of this entry, coordinator-41, -53 and -61 failed without the fix. It found [coordinator-71](coordinator-71.md) to [-75](coordinator-75.md), and played [outside-14](outside-14.md)'s script on real processes.
In the model, a node that lacks `eth_feeHistory` or answers zero gave the same waits and tips as before the fix, and so did full blocks on Brindle. In 60 blocks of a size and a crowd that changed at random,
a lone coordinator tipped at most 4.5 gwei against a crowd of up to 2, where it tipped 3. Twins in blocks that are often too small bid each other up before and after, at worst to 90 and 189 gwei ([coordinator-54](coordinator-54.md)).
By reading, a false `gasUsed` or gas limit is contradicted like any false header, and the coordinator then forgets what it had learned.
