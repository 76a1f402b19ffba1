Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^TestValidatorThatLostBlocksElectsNobodyWhoLacksThem$'

# An old folder that was restored in place forked the ledger

**How it showed.** A validator's folder was put back as `rsync -a` does it, or moved away and back. It voted at once, a published
block was replaced, and a transaction with a receipt became `unknown`.

**Cause.** A validator trusted a folder whose `raft/seal` had the recorded inode and change time. Those restores keep both, as
does a volume snapshot.

**Fix.** The seal is gone. After every start a validator asks both others where they stand, casts no vote in their term, and
supports no candidate behind either.

**Test.** The cases `restored in place` and `moved away and back` failed before the fix.

**Cost.** Availability. With one validator down, restarting a second stops the ledger until the first is back. Nothing less will
do: the two that are up cannot tell a plain restart from one on an old disk that had committed blocks with the absent validator.
So `TestMinorityMakesNoBlocksAndTakesNoTransactions` now expects that wait, and chaos brings a lost validator back when another
restarts, as do the regressions `chaos-141`, `chaos-170` and `chaos-theft-205`, which then lose it again.

**Tried against it.** A second reading played the three regressions in their first form, which failed only for want of a leader
([changed-checks](../changed-checks.md)), and found [ledgers-20](ledgers-20.md). Its tests passed under `-race` on a busy
machine.
