Status: fixed
Test: go test ./internal/services/coordinator -count 1 -run '^TestALongerBranchDoesNotWaitForItsTipsToBeConfirmed$'

# With one node of two down, a reorg to a longer branch costs releases another block

**Found by** an independent test of the fix of [coordinator-79](coordinator-79.md), which caused it.

**How it showed.** A release was made again 23.5 s after the reorg, against 11.4 s before that fix.

**Cause.** The coordinator waited for the new head's tips as if the next block were a whole block time away.

**Fix.** It waits only at a head that follows the last on schedule. At any other it goes at once by what most nodes vouch for.

**Cost.** At such a head, nodes that lag give the tip of the block before.
