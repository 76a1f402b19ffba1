# A simpler policy for fees and failover

**The problem.** Two coordinators infer each other, and the fee market, from blocks. That caused 48 bugs, a quarter of them by an earlier fix.
A replacement had to pass the same tests with less code, and keep on time every case that was on time.

**The decision.** The present policy stays. The simple one fails 36 tests. A smaller one passes all of the coordinator's, but saves only
91 lines, pays more, and makes 2 of 400 random histories late that are on time now.

## The options

- **Simple** ([patch](simple-fees.patch), against 9610dc3). Add half to the tip for each block that leaves a batch out, and let it decay. A standby acts while
  the oldest signed entry is older than its patience. Nobody reads another's tip or models a rival.
- **Smaller** ([patch](smaller-fees.patch), against the commit that added this page). It keeps the median, the floor above a crowd and the standby's pace.
  The coordinator that was overtaken gives way to a rival that keeps pace, or does as well as it could itself. Underbidding, wariness, second thoughts,
  distrust and the double reading are gone.

| | Present | Simple | Smaller |
| --- | --: | --: | --: |
| Code lines of `internal/services/coordinator` and `internal/chain/txmgr`, without tests | 4,243 | 3,813 | 4,152 |
| Coordinator tests that fail, of 117 run | 0 | 36 | 0 |
| Their modelled markets that become late (30 s or more) | | 28 of 83 | 0 of 86 |
| Tips in those, as the geometric mean of the ratios | 1 | 0.67 | 1.10 |
| Tests of `lab/sim` that fail | 0 | 2 | 0 |
| 200 random crowds: late, and of those newly late | 37 | 179, 142 | 36, 0 |
| The longest wait in each, median and worst | 24 s, 47 s | 59 s, 146 s | 24 s, 47 s |
| Tips, in ether and as a mean ratio | 1,919 | 830, 0.47 | 1,849, 1.02 |
| 200 random rivals: late, and of those newly late | 72 | not run | 70, 2 |
| The longest wait in each, median and worst | 26 s, 114 s | not run | 25 s, 118 s |
| Tips, in ether and as a mean ratio | 745 | not run | 546, 1.14 |

The model is deterministic, so each was run once: `TRESTLE_SCALE=full go test ./internal/services/coordinator -v -run CatchUpAfterAny`. Nothing was played on real processes.
Of the simple policy's 36 failures, four are expected failures that no longer show, and about four assert a mechanism. The smaller policy's 1.10 includes a catch-up
phase that was added to one test after the present policy had been measured.

## Why the simple policy cannot pass

P5 has room to lose one block of Ashgrove. Without the median, a block lost to a crowd at 5 gwei looks like one lost at 160. One test needs
the next bid to beat 160, and another allows at most 15. Twins also outbid each other in full blocks, and a standby takes over in any honest
backlog: at five times peak, 35 batches of mints reverted.

## The steps toward the smaller policy

| Change | Result |
| --- | --- |
| Give way only to a rival that does as well as we did when we came first | 5 tests fail. Each twin must outbid the other once to learn that, and one case reached 500 gwei |
| Also to one that keeps pace, and outbid a working rival by only an eighth | 1 test fails |
| End the floor 20 s after releases catch up | Closes coordinator-72, but a lasting crowd takes one block in six, and 2 of 100 crowds become late. Undone |
| A coordinator that is too slow always gives way, and the patience lasts while the rival keeps pace | All pass, but 5 of 200 rivals become late, one with a wait of 89 s |
| Count a block's unused gas as capacity | 2 become late, at 30 s and 40 s |
| Three quarters of that capacity counts as keeping pace | The same 2, at 30 s and 31 s |
| Raise the capacity to what any later block delivers | 2, at 32 s and 35 s. Undone |
| Forget the capacity at a block with room (the patch) | Rivals 32 and 58, from 29 s to 31 s and 32 s. The tip of coordinator-54 goes from 86 gwei to 254, where the present policy has 58 |

The rules that remain were not removed one at a time, so a still smaller policy may pass the tests.

## Wrong guesses

- Cheaper releases would make the rules for full blocks needless. Only releases to partners became cheaper. A transaction still holds 380 payouts to individuals, which is what these markets play.
- Passing the tests would be enough. The first version that did was late in five random histories, so those histories are now a test.
