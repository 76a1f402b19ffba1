Status: fixed
Test: go test ./internal/services/gateway/store -run 'TestAClockThatJumpsPrunesNothingEarly|TestAKeyNeverPaysAgain'

# A jump of the database's clock prunes keys, and a retry is paid twice

**Found by** an independent test of operations. With PostgreSQL three days ahead for 13 s, a recipient got 1,400 in place of 700.

**Cause.** Pruning believed the database's clock alone.

**Fix.** Keys are kept for ever ([guard-1](guard-1.md)). Payments, events and sums are pruned only once they are old by the ledgers' time too. A payment's end is dated no earlier than that time.
Events and sums that were written while the clock was behind still age by its dates.

**Cost.** Nothing is pruned while both ledgers are out of reach.

The test fails without the fix, and the case that first showed it now passes.
