Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestALargeReleaseGoesThroughAtTheMaxFeeFromAfar$'

# At the max fee, a large release is late if coordinators are far

**How it shows.** This is what is left of [coordinator-99](coordinator-99.md). Under the least burst cap, with the base fee at 85% of `max_fee_gwei`, a burn of 250,000 waits 42 s if the coordinators are 500 ms from their nodes.
Other histories gave 73 s from there, and 109 s with frequent restarts. No transfer is wrong.

**Cause.** The release needs the whole bucket, so it must be the first batch of a block. A far coordinator goes on sending small batches between a block's making and its own read of that head.
They are first in the next block, and at the max fee nothing can replace them. Under steady traffic that can happen at every block, so the wait has no bound.
With two active coordinators, either one's late batch can be enough. In the test's trace, one sent the release first after block 5, but the other had a batch pending, and its small ones took the room in block 6.
The simulation after a revert is not the cause: skipping it changed no longest wait in 81 histories. The case with restarts was not traced by itself.

**What was tried.** The fix of coordinator-99 took the test's wait from 90 s to 42 s. Two more were built, and played in the 66 histories of its second reading.
Each holds back new batches while those in flight are at the max fee and keep a large release out.

| Held back | Histories in which a large release waited 30 s or more | A smaller one did | Reverts |
| --- | --- | --- | --- |
| Never | 24 | 9 | 2,969 |
| For the rest of the block | 2 | 66 | 6,127 |
| From 2 s before the next block is due | 1 | 6 | 6,494 |

The first breaks P5 for smaller releases. The second passes this test and coordinator-102's. It was left out because it doubles the reverts, where gas is dearest.
Near coordinators without faults had 130 to 145 in place of 21, and one history with restarts went from 23 s to 59 s. Only pairs of coordinators had reverts, so the standby probably takes the pause for a failure.

**Fix.** `holdsBack` holds back from 1 s before the block is due, which is less than the standby's patience, until a third of a block time after it.
It passes this test and coordinator-102's, and no longer doubles the reverts. It was played in 200 histories at 85%: one or two coordinators, 0 to 1,000 ms from their nodes,
with no fault, a restart every 17 s or 29 s, a missed slot each minute, or clocks 2 s and 5 s wrong.

| Histories with 30 s or more for | Without | With | Only without | Only with |
| --- | --- | --- | --- | --- |
| A large release's longest wait | 149 | 67 | 84 | 2 |
| A smaller one's longest wait | 59 | 44 | 21 | 6 |
| The smaller ones' p99 | 38 | 19 | 22 | 3 |

A large release's longest wait fell from 158 s to 57 s. The 67 that are left all have restarts or missed slots, and are open as [coordinator-103](coordinator-103.md). Reverts rose from 4,582 to 5,006, and with wrong clocks alone from 704 to 1,183.
In 18 more histories, in which 70% of sends or their replies were lost, releases of each size were late with it and without, some sooner and some later.

**Cost.** Smaller releases break P5 in some histories where they did not, although they do in fewer overall. In three, their p99 went from 27 s to 30 s. In six others, their longest wait went
from 24 to 29 s to 30 or 33 s. All nine have far coordinators that restart. From the waits in three of them, a restart costs lane 1 one block, and the large release takes the next.
That is open as [coordinator-104](coordinator-104.md).

**Test.** That case. Its longest wait was 42 s, and is now 20 s. `TestAMissedSlotEndsTheWaitForALargeRelease` fails if the wait has no end.

**Tried against it.** A second reading saw each of those tests fail as said, and played about 290 histories with and without the fix: one or two coordinators, near or 500 ms away. No hold lasted over 5 s.

| Case | With the fix |
| --- | --- |
| A base fee of 1% or 76%, or no large burn | The same longest waits, sum of the smaller ones' waits, and reverts |
| The Minter, with 1 s blocks | The same. No large deposit was final in time, but `holdsBack` is false wherever a block takes one delivery |
| A Vault with blocks of 1, 2 or 4 s | No release waited over 9 s, against 37 s |
| A missed slot each minute, or no block for 84 s | No longest wait grew |
| Clocks an hour wrong, or that jump by 7 or 14 s | Smaller releases waited up to 27 s, against 24 s. Jumps can undo the gain: a large one waited 52 s, against 42 s |
| A large burn that the daily cap keeps out | No longest wait changed |
| A stranger who burns 250,000 every 12 or 25 s | Smaller releases waited up to 24 s, as without it |
| Every seventh send lost | See [coordinator-102](coordinator-102.md) |

Full blocks, reorgs and real processes were not tried.
