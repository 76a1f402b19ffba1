Status: open
Test: go test ./internal/monitor -count 1 -run '^TestATheftThatReplacesThePauseWhichAForcedResumeNamesPausesTheVault$'

# After a reorg to a shorter branch with a forgery, a stall can delay the other ledger's pause

**How it shows.** A reorg removes the Minter's pause or resume, the new branch has a backdated forgery below that height, and Brindle stalls there. The Vault runs until the branch reaches that height, if:

- The Vault's resume named the removed pause, and was forced. By reading, the same goes for an early delivery, forced or not. `incident` fires.
- The Minter's resume was removed, and the new branch is paused (`TestAForgeryBelowAnOrphanedResumeBeforeAStallPausesTheVault`, an expected failure). The finding waits too.

This is what [monitor-36](bug-monitor-36.md) and [monitor-66](bug-monitor-66.md) left.

**Cause.** A node that lags, or has gone back, shows the same for a forgery that the admin has accepted. A forced resume does not say whether it saw one.

**Why it is open.** Only the fix of monitor-36 was built. Not tried: remember that the cursors were true in the removed block, which would cure both cases for a monitor that saw that block.
