Status: fixed
Test: make check-promises STORIES=fees

# The outside check stopped the clock while the coordinators could still deliver

**How it showed.** In a second reading of [checks-4](checks-4.md). A phase of `fees` begins by moving the base fees. In the run at a541f0c, the coordinators were killed 38 s after their phase began.
With that record altered so that mints waited 88.9 s, from before the phase until after it, the judge found no breach.

**Cause.** The clock stopped when the phase began. The same went for the phase of 650 gwei, while the fees were still under `max_fee_gwei`.

**Fix.** For a transfer that was final before such a phase, it stops only when both coordinators are killed, or at the destination's last block under that limit, if that comes within 5 s.

**Test.** A planted lie: such mints wait through the phase, and the kill comes 10 s into it. The judge missed it without the fix, in two records.

**Cost.** None. A transfer that becomes final during the phase is still timed from its end, as before checks-4.

**Tried against it.** Both records keep P5 unaltered, and the two lies of checks-4 are still noticed. A further reading found that it only adds to what the judge demands, and ran no new case.
