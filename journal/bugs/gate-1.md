Status: fixed
Test: go test ./internal/services/gateway/... -run 'AtEitherSpeed|TestDeferredPaymentsOfSchema2'

# One `ledger_reference` pays as instant and again as standard

**Found by** an independent test of the gateway. A reference for 500 dollars gave its recipient 1,000.

**Cause.** References were kept by ledger. An instant deposit is paid on Brindle, and a standard one on Ashgrove.

**Fix.** The store refuses a rival on the same ledger or in the same direction, and a deposit's text is looked up on both ledgers. The upgrade fails a queued payment whose reference goes first at the other speed.
That step took 2.1 s for a full queue of 240,000, on each database. Two that an older gateway has already put in batches cannot be stopped.

**Cost.** An instant payment with a `ledger_reference` waits while Ashgrove cannot be read.

The tests fail without the fix, and the case that first showed it now passes, as does the same with a payroll. Gateways of 530cbd75 were killed with 11 payments in various states, on SQLite and on PostgreSQL, and all ended right after the upgrade.

**Since then.** A look could not see a payment that was in no block, and the two still raced. [An instant payment can no longer have a text](open-2.md), so the look now only finds what earlier releases paid. For a batch from before the upgrade, see [open-2b](open-2b.md).
