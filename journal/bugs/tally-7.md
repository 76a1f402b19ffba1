Status: fixed
Test: go test ./internal/services/gateway/store -run TestNoRefusalOrEventRestsOnThePrimaryAlone

# An account was given events that a failover then lost

**Found by** an independent tester of 0.4.0, who cut the database's primary off from the other two machines under load.

**How it showed.** `/v1/events` gave a partner 18 to 29 events that no other reader ever saw, and later the same changes under new numbers.

**Cause.** A read of events ends with a commit that waits for the standby. When that failed, `across` returned the events beside its error, and `EventsOf` dropped the error because it had events.

**Fix.** A read that fails returns nothing, so no caller can make that mistake. It costs nothing.
