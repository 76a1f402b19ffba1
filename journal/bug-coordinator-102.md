Status: fixed
Test: go test -C lab ./sim -count 1 -run '^TestALateBatchKeepsNoLargeReleaseOutAtTheMaxFee$'

# Making no way at the max fee leaves some large releases later than before

**How it shows.** A second reading of the fix of [coordinator-99](bug-coordinator-99.md) played 66 histories under the least burst cap, with the base fee at 85% of `max_fee_gwei`. A burn of 250,000 waited longer in 13.
With coordinators 500 ms from their nodes, one went from 23 s to 93 s. With near ones that lose every seventh transaction that they send, one went from 20 s to 198 s, when the run ended. No transfer is wrong.

**Cause.** That of [coordinator-100](bug-coordinator-100.md): at each new head, a small batch that cannot be replaced is already pending. A retry after a lost request can be such a batch too.
By reading, a coordinator that had made way in vain used to send nothing more in that block, so it had no such batch.

**Fix.** That of coordinator-100, which has its cost and what is left. It did not help where most sends are lost, and the history that loses every seventh was not played again.

**Test.** The first of those cases. Its longest wait was 93 s, and is now 23 s.
