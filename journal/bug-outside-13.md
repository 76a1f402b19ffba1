Status: open
Test: go test ./internal/coordinator -count 1 -run '^TestACoordinatorKeepsUpBehindASteadyTip$'

# In full blocks with a steady tip, releases stay a block behind and then miss the 30 s

**How it shows.** It breaks T1 and T9, and needs no attacker. At 7e2611e, with 12 s blocks of 60,000,000 gas, geth's fee cap and 100 burns a second, other traffic filled every block for 14 blocks, at a tip of 20 gwei and then 5.
The coordinators offered exactly that tip, and were a block behind in 12 of them. Twice they fell two behind, once before any coordinator was killed. The p99 was 34.5 s. Nothing was lost.

**Cause.** This is from the model and by reading, and the real run has the same pattern. If a block takes any of its batches, the coordinator bumps the rest only if the median tip is above the most that it *paid* in that block
(`RaiseToMedian`, `paidTip`). One old batch with a high tip thus hides that the pending ones offer no more than the median, which loses to older transactions, or even less, once the node's suggestion has replaced the tip.

**Why it is open.** No fix has been tried. One to try: compare the median with what the first pending batch offers, unless the block was mostly our own. Two coordinators must still not outbid each other ([coordinator-24](bug-coordinator-24.md)).

**Until then.** The coordinator bumps the fee after a block with none of its batches, and catches up.

**Test.** In a model, a lone coordinator meets a steady 20 gwei while its node's suggestion swings between that and 1 gwei. A release waits 47 s, which is expected to fail.
