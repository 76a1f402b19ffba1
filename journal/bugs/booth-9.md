Status: fixed
Test: go test ./internal/services/gateway/store -run TestBooksAreKeptForAllOfTheirRetention

# The gateway refused the oldest hour of its `statement_retention`

**Found by** an independent tester of 0.4.0.

**How it showed.** With a retention under an hour, every statement got 410, with a first time that was in the future.

**Cause.** A period needs the rows of the hour before it, since clocks differ. That hour was taken off what could be asked for.

**Fix.** It is added to what is kept. Three tests that prune everything now name a retention that is an hour shorter.
