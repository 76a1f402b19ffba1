Status: fixed
Test: go test ./internal/services/gateway/store -run TestTwoProgramsCanOpenANewFileTogether

# Of two programs that opened a new SQLite file together, one blamed an older release

**Found by** a network test that starts a gateway and `trestle gateway recover` on an empty folder. It failed in three runs of five, with "a gateway of an older release has its file open".

**Cause.** Each program opened the file before it took the lock. The first then replaced the file with a copy that has checksums, and the second went on reading the old one.

**Fix.** A program opens the file again once it has the lock, if another has taken its place.

**Test.** It fails without the fix.
