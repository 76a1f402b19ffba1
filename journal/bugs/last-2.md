Status: open
Test: none yet

# One send that hangs delays that ledger's pause by 15 s

**Found by** an independent test of the fix of [sentry-2](sentry-2.md). The Minter was paused after 16 s, and not 1 s.

**Cause.** The monitor begins no send to a ledger while one is under way. No fix has been tried.
