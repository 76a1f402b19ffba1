Status: fixed
Test: go test ./internal/services/gateway/store -count 1 -run 'ALeaseEndsWhenTheClockGoesBack'

# After the database's clock went back, a dead leader kept its lease

**How it showed.** An independent test of the runbooks crashed a gateway and a PostgreSQL whose clock was ten minutes fast. After a minute nothing had been sent.

**Cause.** A lease was honoured however far ahead it expired.

**Fix.** A lease records when it was renewed, and is void if that is over a second in the future.

**Test.** It fails without that. In the original case the payment is now sent.

**Cost.** A step back can cause one change of leader.
