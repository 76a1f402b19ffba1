Status: fixed
Test: node lab/outside/check.mjs amnesia

# The outside check refuses `reason_lost` after a recovery

**Found by** `amnesia`, in which 87 payments that had failed came back as `failed` with that reason, as the runbook says. Two checks broke, and nothing else was wrong with those payments.

**Cause.** The judge was older than the reason.

**Fix.** It accepts `reason_lost` only in place of a failure that was due, and only from a later database than the one that acknowledged the payment or first said its end.
Two new lies test that: the reason while the database is whole, and a success that comes back as such a failure. The judge notices both in the same record.

A second reading found no check of money loosened, and two needless excuses, which are gone: a reason that flips within one database, and a lost reason beside another transaction.
A payment that was acknowledged before a loss and first fails after it may still show the reason, since the judge cannot see a failure that nobody was told of.

That run still fails one demand on the story itself: no reorg happened to drop a payment from Brindle.
