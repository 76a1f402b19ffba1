Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^(TestATakeoverOutbidsACrowdThatMostNodesShowLate|TestTheTipStaysAboveACrowdThatMostNodesShowLate)$'

# A median tip that most nodes gave late reached neither a takeover nor later batches

**How it showed.** It is what the fix of [coordinator-76](coordinator-76.md) missed, and breaks T1 and T9. In its model, with a lag of 1.5 s, releases waited 35 s in two cases, against 23 s with no lag.
In one, the leader is lost as a crowd comes. In the other, the crowd offers only 1.5 times the going tip, and blocks hold at most 1.5 times the traffic.

**Cause.** Only a bump had the tip read again, and a takeover is none. And if the first bump already beat the true tip, the floor stayed above the old one, so another block was lost when the bump wore off.

**Fix.** A takeover after a block with no deliveries also has the tip read again. A floor that was set from the head's median follows it if that turns out higher.

**Test.** The two cases, which fail without the fix.

**Cost.** Four more requests to each node after such a takeover. With a lag, the model's tips were up to a tenth higher in all, and a quarter over 40 blocks of one crowd. With none, they did not change.

**Tried against it.** 600 cases of the model, before and after, with one coordinator or two, 0 to 500 ms from their nodes, and lags of 0 to 12 s. No wait grew by over half a second.

| With a lag of 1.5 s | Of | Late before | After |
|---|---|---|---|
| A steady crowd of 1.5 to 100 gwei | 60 | 8 | 0 |
| The leader is lost as it comes, or a block later | 36 | 36 | 0 |
| Crowds that change at random, of which three are late with no lag | 60 | 8 | 5 |

2,000 seeds of the simulation from 89,300,000 passed. Its blocks state no gas, so they were run again with three in four marked as full, and passed. Its nodes give their suggested tip for the median.
Nothing was played on real processes. For what is left see [coordinator-79](coordinator-79.md).

A second reading saw both tests fail without the fix. It then ran the model over the real `ethrpc.Checked` and three HTTP nodes, for 20 blocks, in some 360 cases before and after. The model's clock stood still during a reading, and the nodes were not watched.
One node gave 1,000 gwei, zero, each in turn, or the high tip only when asked again, or it hung or refused. The crowd was steady or changed, or came as the leader was lost.

- Beside two current nodes, the bad one changed no wait and no tip. A crowd that rose from 5 to 20 gwei in tight blocks made releases wait 38 s with three sound nodes too, which was not traced.
- If one or both of the others lagged by 1.5 s, it never set the tip after the fix, and fewer cases were late. One wait grew, from 38 s to 42 s, and some cases paid about twice as much ([coordinator-79](coordinator-79.md)).
- If both others were silent for a second, it set the tip. The fix gave it four more chances after a takeover ([coordinator-90](coordinator-90.md)). The rest is older ([coordinator-91](coordinator-91.md)).
