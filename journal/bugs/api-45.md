Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAHaltAndACutAreReportedByTheSameTwoFacts|TestHealth)$'

# Signers that lagged, or were on another branch, bore out a stall

**How it showed.** As a case of [api-38](api-38.md). A replica was cut off with its nodes and one signer, and heard two that lagged. It said `stalled` and was not `behind`, even if
the other two were heard to be ahead. It did the same when all five were at its height, on the branch that had replaced its own.

**Cause.** Any signer that was not past the nodes' height counted towards the majority.

**Fix.** More than half of the listed signers must be at that block, by its hash too if their feeds give one.

**Test.** Four such cuts, which all said `stalled` without the fix, and two halts that still do.

**Cost.** The same replies come from a halt in which two signers are down and a third has missed the last block. That was `stalled`, and is now `degraded`, which is "cannot tell".
`TestHealth` required `stalled` of three signers of whom two had missed it, and now does so of five. With fewer than three signers at its block, a replica is also behind whenever the next is 4 s late.

**Tried against it.** A halt is still `stalled` with two signers down, two behind, two ahead or two on another block.
The outside check's story `changes`, which has a stall with two signers down, kept every check.
A second reading saw its test fail with the fix undone, and found that the fix caused [api-50](api-50.md). The halt that `TestHealth` lost is now an expected failure of api-38.

**Since then.** Only blocks make the health `stalled`, and the signers are not asked ([api-38](api-38.md)).
