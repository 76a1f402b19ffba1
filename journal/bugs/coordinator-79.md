Status: open
Test: go test ./internal/services/coordinator -count 1 -run '^(TestACoordinatorDoesNotOutbidItsOwnTipOfTheBlockBefore|TestADistantCoordinatorKeepsUpWithCrowdsThatMostNodesShowLate)$'

# If most of its Ashgrove nodes lag by a second, a coordinator overpays in full blocks, and a distant one can be late

**How it shows.** The fix of [coordinator-73](coordinator-73.md) caused it. In the model of [coordinator-76](coordinator-76.md), with a lag of 1.5 s, releases take four fifths of each block.
Behind a steady 20 gwei they tip up to 67, against 22.5 with no lag. From 500 ms away, behind crowds that come and go, two of 60 random histories went from 28 s to 36 and 47 s, which breaks T1 and T9, and one from 33 s to 58 s.
The one at 47 s waited 28 s before the fix of coordinator-76, which made 48 of the 60 sooner and three later. The model charges a round trip for each batch of a group. With one for the group, it waited 36 s.

**Cause.** The coordinator acts on the tip of the block before as if it were the head's. If that was its own, and higher than it pays now, it takes itself for a crowd. A later reading can raise the tip, but takes nothing back.
The waits were not fully traced. By reading, a distant coordinator spends most of a block's time on replacing its batches twice.

**Why it is open.** A fix would have `ethrpc.Checked` say that a tip is old, and the coordinator put off all that depends on it. That is too large for a delay and some gas, and was not tried.

A smaller one was built: `RaiseToMedian` ignored a median equal to a tip that the coordinator had paid in the block before. In 20 random histories, near and from 500 ms away, the highest tip fell from 101 gwei to 45 or 67,
behind crowds of up to 20. But from 500 ms, seven histories were late in place of four, and one went from 28 s to 40 s. It was not kept.

**Until then.** Releases catch up by themselves, and `max_fee_gwei` bounds the cost. Replace nodes that lag.

**Test.** One case of each, which are expected to fail.
