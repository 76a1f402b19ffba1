Status: fixed
Test: go test ./transfer -run TestQueueWait

# A deposit in a due lane was accepted, and then waited a day for the cap

**Found by** an independent test of the caps. Two deposits ahead of it completed the lane's share.

**Cause.** The estimate took a due lane's room to last. It goes with the delivery that completes the share.

**Fix.** In Go and in the SDK, that room counts only if what has been sent in the lane surely leaves some of the share.

**Test.** The case `those ahead complete the share` fails without the fix.

**Cost.** When the rest of the whole cap bounds the room, the contracts do not show the rest of the share. A deposit is then not sent until those ahead of it are minted, and the refusal says that it cannot tell whether it fits.
The case `the whole cap hides the rest of the share` tests that.
