Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestATheftThatReplacesThePauseUnseenOrBelowItPausesTheVault$'

# After a reorg to a shorter branch with a forgery, a stall can delay the other ledger's pause

**How it showed.** A reorg removes the Minter's pause or resume, the new branch has a backdated forgery or early delivery below that height, and Brindle stalls there. The Vault ran until the branch reached that height, if:

- The Vault's resume named the removed pause, and was forced. `incident` fired.
- The Minter's resume was removed (`TestAForgeryBelowAnOrphanedResumeBeforeAStallPausesTheVault`). The finding waited too.

This is what [monitor-36](monitor-36.md) and [monitor-66](monitor-66.md) left.

**Cause.** A node that lags, or has gone back, shows the same for a forgery that the admin has accepted. A forced resume does not say whether it saw one.

**Fix.** The monitor remembers the highest block in which each cursor was true. Within an epoch a cursor covers all before it, so a bad delivery at or below that height is on another branch.
No resume or named pause up to that height answers it. The height is forgotten once the new branch is seen paused, or its cursor is accepted.

**Test.** Both were expected failures. `TestABadMintBelowThePauseBeforeAStallPausesTheVault` adds early mints, and failed in all four cases without the fix.

**Cost.** The saved memory has two new fields, `true_at` and `absent_at`. By reading, a resume is now undone if a node goes back to an orphaned branch with a forgery, even one that the admin knew of.

**Tried against it.** By its author: 300 seeds of each random story, and 500 stories with reorgs on the old code and the new. Two of those gained a pause after a forgery. One gained a needless pause,
which is cured (`TestAForgeryOnAShorterBranchThatWasSeenPausedDoesNotUndoAResume`). What is left is [monitor-75](monitor-75.md).

A second reading saw its tests fail on the code before, and tried traffic, each lane, an Ashgrove node 15 and 40 s behind, restarts, and a resume that is sent after the forgery, on either ledger.
It found one more case of monitor-75. The end-to-end tests of `admin resume`, also on anvil and geth, and 2,000 seeds of the simulation from 89,200,000 passed.
