Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestOverlappingReadersCannotFillTheDisk$'

# One client, within its limits, filled the API's disk

**How it showed.** With 32 streams and 180 lists a second from one address, SQLite's write-ahead log grew by 35 GiB an hour.

**Cause.** SQLite restarts its log only at a moment when nobody is reading, and there never was one.

**Fix.** After a write that leaves the log over 128 MiB, the store holds new readers back and empties it.

**Test.** A reader is always open across each write, with a limit of 1 MiB. Without the fix the log passes it at the fourth.


The original load was rerun for two minutes at peak: the log was never seen over 119 MiB, where it had reached 1,226.

**Cost.** When that happens, requests wait for the reads under way and for the checkpoint.

**Tried against it.** A second reading read the fix and ran its test, and tried nothing else.
A further reading ran the test with readers that last up to 1.4 s. The log kept its limit.
