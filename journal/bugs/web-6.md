Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheWebAppSettlesItsOpenPayments$/^lost_payments$'

# An open payment showed an old stage while lost ones were looked up

**How it showed.** In a second reading of [api-27](api-27.md). The list of open payments looks them up one at a time, and each lost transaction takes up to 17 s, or 20 s a
replica on an idle ledger. A payment that was under way kept its old stage for that long, times the number of lost ones.

**Cause.** Every lookup joined the queue, also one that would be answered at once.

**Fix.** A transaction that was found last time skips the queue.

**Test.** Eight lost payments whose lookups hang, and one that is found. Only one of the eight may be asked for at a time. Without the fix, the ninth was not asked for again.

**Cost.** None. A payment's first lookup still waits its turn, and it says "Outcome not known" meanwhile.

**Tried against it.** By reading, a transaction that is then lost takes one connection once, and joins the queue again.
A second reading read the fix, and found nothing.

**Since then.** No look-up waits for a block, so the rows no longer take turns.
