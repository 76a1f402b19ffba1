Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestAPaymentIsOfferedAgainOnAnIdleLedger)$'

# On an idle ledger, one failed attempt held a payment up for ever

**How it showed.** A node refused a transaction once, on a ledger that made no further block. The call never tried again.

**Cause.** It made one attempt for each new head, and such a ledger makes a block only for a transaction.

**Fix.** Until there is a new head, the same transaction is offered again each second. An attempt that failed before it was signed is
repeated.

**Test.** On the code before the fix, nothing reached the pool in three minutes.

**Cost.** None.

**Tried against it.** By reading, signing anew each second would pile up duplicates if only the replies were lost, so the bytes are kept.
A further reading ran the test and read the fix, and found nothing.
