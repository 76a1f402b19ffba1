Status: fixed
Test: go test ./internal/plumbing/webhook -run TestWhatASecondOutageSetAside

# After a second outage, older events still came up to a minute behind new ones

**Found by** reading the fix of [queue-7](queue-7.md), and shown by this test.

**Cause.** What was aside was made due at most once a minute.

**Fix.** That may happen four times in a row, and then every 10 s.

**Test.** It fails without the fix.

**Cost.** While new requests keep being set aside, one that keeps failing is tried up to six times more a minute.
