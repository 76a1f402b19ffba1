Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAnOldScheduleIsNotPassedOffAsCurrent$'

# An old list of scheduled changes was passed off as current

**How it showed.** Found by reading. While its reads failed, `/v1/governance` gave a list up to 30 s old, as of the newest blocks
and with `behind: false`.

**Cause.** `as_of` was that of the index, and not of the reading.

**Fix.** It names the reading's blocks, and is `behind` once that is 3 s old.

**Test.** It fails with the old `as_of`.

**Cost.** None.

**Tried against it.** A second reading only ran its test.
