Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestALossAfterRepairsPausesTheResumedMinter$'

# The fix of monitor-80 left the Minter running after real losses

**How it showed.** A second reading ran 122 stories of repairs on the code before that fix and after it. In each of these the monitor could not add the two slacks until the Minter was resumed, since the epochs differed.

- The paused Vault loses 50,000 after a resume that names no damage was signed. The supply is then unbacked. The Minter was paused after 12 s before the fix, and with it still ran 8 minutes later.
  A wipe, or a node that lags, did the same.
- The bridge has run with an accepted shortfall of 100,000, and the Vault is refilled by 950, so that monitor-80 does not show. It loses 150 after the forced resume was signed: 12 s before, and no pause with the fix.
- The same, but the loss comes in a reorg two blocks after the resume: 2 s before, and 6 min 13 s with the fix.

**Cause.** The fix dated a shortfall at its first look at a repaired Vault by the pause, so only the amount in the resume's word could undo the resume. That is rounded up, or absent.
And the total that it remembered as accepted was from before the refill.

**Fix.** It is undone. A saved memory that has its field `tolerated` still loads.

**Test.** Those three cases, which failed before.

**Cost.** [monitor-80](monitor-80.md) is open again.

**Tried against it.** The monitor's checks are what they were before that fix, and all 122 stories pause at the same second as then.
