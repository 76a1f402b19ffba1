Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^(TestSignersStopWaitingOnceTheDestinationHasOneConfirmation|TestBlocksThatShareATimestampDoNotMakeASignerAbstain)$'

# Signers waited for Brindle when they had no need to

**How it showed.** Two cases of the fix of [monitor-5](monitor-5.md). After the admin had given an idle Brindle one confirmation, as the manual says, signers went on
waiting for it. And on a Brindle with four blocks a second and 100 confirmations, a signer that had signed everything said `abstaining`.

**Cause.** The contract shows the previous confirmations until the next change, and they counted for good. Brindle's time was estimated from one block's distance from
its parent, which is zero for three blocks of four.

**Fix.** A change to one confirmation counts once it is final. What an earlier settled block allowed stays allowed, which the monitor's rule already accepts.

**Test.** One for each case. Both failed before the fix.

**Cost.** None.

**Tried against it.** The first test also requires that signers still wait while a reorg could undo the change.
A further reading checked the carried limit against the monitor's rule, also across a change of confirmations, by reading only, and found nothing.
