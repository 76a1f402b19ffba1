Status: fixed
Test: go test ./internal/plumbing/webhook -count 1 -run TestWhatAnOutageSetAside

# After an outage, a gateway's older events came up to a minute behind new ones

**Found by** a rerun of the script of [guard-5](guard-5.md). Five seconds after a new payment's event, the receiver had yet to hear of 20 from its outage.

**Cause.** An outage of 503s sets requests aside, and each then waited out its own minute.

**Fix.** The first request that is taken makes them due.

**Cost.** A request that keeps failing is tried up to once more a minute.
