Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestABridgeMovesWhateverStateItIsIn$'

# After a theft from a successor that was half open, neither bridge could be resumed

**How it showed.** In random histories. The new Minter was in service, and a forged deposit queued a refund to the waiting Vault. That Vault can void it only once it has opened, which
needs the old Vault running. But `resume` of the old bridge refused, for that very fault, and `repair` had nothing to send. By reading, forcing both resumes would have paid the refund.

**Cause.** A resume counted every fault of the other deployment, even one that only the move can put within a repair's reach.

**Fix.** It leaves out the other deployment's faults if its waiting end is paused and its other end is in order. The shortfall still counts. The successor's own resume is
refused until it has opened and been repaired, and `repair` says so.

**Test.** That case, with the refusals on the way. It failed without the fix.

**Cost.** None.

**Tried against it.** `TestRandomTheftsHalfWayThroughAMove`, with 1,000 seeds. It robs both ends that are in service, follows the commands' advice, and finishes the move. It also has the mirror case, a forged refund that ends a deposit to a waiting Minter.
A second reading found no way past the refusals, by reading. It saw that a repair of the successor's open end alone can leave a doubt after the move, which the runbook now says.
With the fixes of recovery-50 to -56 undone together, the test failed.

**Since then.** A move no longer splits the money, the debts or the inboxes between two deployments, so this state cannot arise. The test robs a bridge before, between and after the handovers,
repairs it at each later step, and demands the exact shortfall and every transfer carried out once.
