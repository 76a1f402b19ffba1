Status: fixed
Test: go test ./internal/plumbing/database -count 1 -run '^TestAHostThatHasBecomeReadOnlyIsLeft$'

# The gateway stayed on a primary that had become read-only

**How it showed.** An independent test of the gateway's surroundings fenced the primary with `default_transaction_read_only`, and promoted the standby. No payment showed as succeeded within 60 s.

**Cause.** A host was checked only when a connection was made, and pooled connections lived for ever.

**Fix.** A write that a host refuses as read-only retires every connection of both pools, as in [world-3](world-3.md). So does a timeout, or a read that finds an older state than the replica has committed.

**Test.** That of the shared pools. With a synchronous standby, a payment now succeeds after the promotion.
The original case promotes an asynchronous one, and fails as written: since [ops-4c](ops-4c.md) the gateway then asks for `gateway recover`, because that standby may have lost payments.

**Cost.** New connections after each such failure.
