Status: fixed
Test: go test ./internal/services/api -run TestASharedStreamGetsAFillThatItPassedElsewhere

# One fast deposit could break every list and stream of a route

A fast deposit's `fill_by` has 40 bits, so its sender can name a time after the year 9999. Go refuses to encode such a time, and the API dropped that error and wrote `"offer":,`.
Every page and stream with that deposit was then invalid JSON, and `trestle status --json` failed on it. It was found by a test of another bug, whose offer happened to have no end.

**Fix.** A description shows any later time as the last second of 9999. No other time of a transfer can be so late: a lifetime has 32 bits, and the rest are blocks' own.
