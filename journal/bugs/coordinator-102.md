Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestALateBatchKeepsNoLargeReleaseOutAtTheMaxFee$'

# Making no way at the max fee leaves some large releases later than before

**How it shows.** A second reading of the fix of [coordinator-99](coordinator-99.md) played 66 histories under the least burst cap, with the base fee at 85% of `max_fee_gwei`. A burn of 250,000 waited longer in 13.
With coordinators 500 ms from their nodes, one went from 23 s to 93 s. With near ones that lose every seventh transaction that they send, one went from 20 s to 198 s, when the run ended. No transfer is wrong.

**Cause.** That of [coordinator-100](coordinator-100.md): at each new head, a small batch that cannot be replaced is already pending. A retry after a lost request can be such a batch too.
By reading, a coordinator that had made way in vain used to send nothing more in that block, so it had no such batch.

**Fix.** That of coordinator-100, which has its cost. It cures the far case, and sends that fail with an error. **It does not cure sends that vanish without one**, which are open as [coordinator-103](coordinator-103.md).

The history of 198 s was not kept, nor how its sends were lost. A second reading lost every seventh in each of three ways, with one or two coordinators, and did not meet those same numbers. These are the longest waits:

| Every seventh send | Histories | Large, without the fix | With | Smaller, without | With |
| --- | --- | --- | --- | --- | --- |
| Fails, and never arrives; near or 500 ms away | 44 | 93 s | 24 s | 24 s | 24 s |
| Arrives, but its reply is lost; near | 10 | 52 s | 23 s | 24 s | 24 s |
| The same, 500 ms away | 10 | 149 s | 98 s | 36 s | 45 s |
| Is acknowledged and dropped; near or 500 ms away | 44 | 188 s, when the run ended | The same | 53 s | 72 s |

**Test.** The first of those cases. Its longest wait was 93 s, and is now 23 s.
