Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestOneFalseReadingDoesNotSetTheTip$'

# One false rereading of a median tip made a coordinator pay `max_fee_gwei`

**How it showed.** It breaks T13. The fix of [coordinator-76](coordinator-76.md) caused it after a bump, and that of [coordinator-78](coordinator-78.md) after a takeover.
In the model, over the real `ethrpc.Checked`, one node of three gave 1,000 gwei, and the others were silent for one rereading. After a takeover, 20 blocks cost 413 ether in tips, against 23 before coordinator-78.

**Cause.** A node has the only say if no other answers within a second ([coordinator-91](coordinator-91.md)). The highest of five readings counted, so the liar needed only one.

**Fix.** A rereading that is higher is made again at once, and the lower counts. That only narrows it: a liar still wins if the others miss both, or a reading that is no rereading.

**Test.** A lie in each of the four rereadings after a takeover. Without the fix, each raises the tip to 500 gwei.

**Cost.** A tip that comes late is acted on a round trip later. In 72 cases with lags of 1.5 to 7 s, and the coordinator held up for that round trip, six waits grew, all from 500 ms away and from 28 s to 29 s.

**Tried against it.** Only by its author: 230 of the cases in coordinator-78 again. Where the others missed one of the third to eighth readings, the tips of 60 cases fell from 8,849 ether to 1,799, against 1,320 with no lie.
The only waits that grew were those that the false tip had shortened. Nothing was played on real processes.

A second reading saw the test fail without the fix. It then played 288 cases of the model before and after: one or two coordinators, near or 200 ms away, a crowd, and nodes that lag by 1.5 to 7 s.
Where the nodes answered truly, none was late. Failed readings found [coordinator-92](coordinator-92.md), and false low ones [coordinator-93](coordinator-93.md). A repeat took no time in these cases.

**Since.** The fix of [coordinator-93](coordinator-93.md) has replaced the double reading.
