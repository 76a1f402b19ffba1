Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestACoordinator(KeepsUpBehindASteadyTip|OutbidsATipEqualToItsOwn)$'

# In full blocks with a steady tip, releases stay a block behind and then miss the 30 s

**How it showed.** It breaks T1 and T9, and needs no attacker. At 7e2611e, with 12 s blocks of 60,000,000 gas, geth's fee cap and 100 burns a second, other traffic filled 16 blocks in a row, at a tip of 20 gwei and then 5.
The coordinators mostly paid exactly that tip, and were behind after 12 of them. Twice they fell two blocks behind, once before any coordinator was killed. The p99 was 34.5 s. Nothing was lost.

**Cause.** This is from the model and by reading, and the real run has the same pattern. If a block takes any of its batches, the coordinator bumps the rest only if the median tip is above the most that it *paid* in that block
(`RaiseToMedian`, `paidTip`). One old batch with a high tip thus hides that the pending ones offer no more than the median, which loses to older transactions, or even less, once the node's suggestion has replaced the tip.

**Fix.** What it paid counts only if its transactions' gas limits came to half of the block's gas, or if a rival delivered too. Otherwise it compares the median with its present offer, and an equal median counts as higher.

**Test.** In a model, a lone coordinator meets a steady 20 gwei while its node's suggestion swings between that and 1 gwei. A release waited 47 s. It was an expected failure, and passes. In a second case the node suggests the very tip of the others. A release waited 35 s without the rule for an equal median, and 24 s with it.

**Cost.** More fee bumps in blocks that others fill.

**Tried against it.** The package's tests, the simulation's tests and 2,000 seeds. Without the exception for a rival, twins in blocks that are too small raised their tips to 4.9 gwei.

A second reading repeated the run on real processes, and **the first fix, 1edb587, had not helped: the p99 was 35.3 s**. An offer that equalled the median was still not bumped while each block took some of its batches.
With the rule for an equal median, the same script gave a p99 of 23.3 s and a longest wait of 24.3 s, in one run. In a second reading its test failed without it, and in a model with a crowd at the going tip it made no wait longer. A failover in such blocks is still open as [outside-14](outside-14.md).
The run failed two other checks. The strangers kept some deposits out, as in the first run. And both API replicas said for a few seconds that they had yet to index a new block of 7,108 events, on a machine with three times more work than cores. That was not traced.
That run had the first fix of coordinator-19, which was later undone. At ee10c79, without it, the script kept every check, with a p99 of 23.1 s.
In 24 cases of the model, with one coordinator or two, three delays, two suggestions and a rival's token deliveries, the longest wait fell from 35 s to 28 s, at no more than about one and a half times the others' tip.
