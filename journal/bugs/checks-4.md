Status: fixed
Test: make check-promises STORIES=fees

# The outside check held deposits to P5 while it kept both coordinators down

**How it showed.** At 8511a00, one phase of `fees` had a p99 of 33.3 s for mints. A block made 120 deposits final 0.17 s before the story killed both coordinators.

**Who was wrong.** The check. P5 assumes a running coordinator. `timeEach` allowed for that only if a transfer became final after the outage began.

**Fix.** If a transfer is final in the last 5 s before such a phase, and is not yet delivered, its clock stops for that phase. Its waits before and after still add up against 30 s.
One that was final earlier gets no allowance, so a stall that runs into the outage is still found.

**Test.** Two planted lies: mints that were due over 5 s before and wait through the outage, and mints that were under way and come 30 s after it.
In a record that was altered so that mints under way came a second after it, the old judge found a p99 of 88.9 s, and the new one no breach.
