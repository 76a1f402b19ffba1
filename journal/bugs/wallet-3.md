Status: fixed
Test: go test ./internal/engine/following -run TestASlowerFeed

# A status said "2 of 3" signatures of a transfer that had three

**Found by** a reading of the client. One feed that was 25 ms slower than most was enough.

**Cause.** The other feeds were cut off soon after most had answered, even if the quorum depended on them.

**Fix.** They are cut off early only once they cannot complete a quorum.

**Test.** It fails without the fix.

**Cost.** If the quorum depends on a feed that hangs, a status takes a second.
