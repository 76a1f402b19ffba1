Status: fixed
Test: go test ./internal/services/gateway/dispatch -run TestHundredsOfPaymentsOnWhichTheHookTimesOut

# Payments on which the hook timed out held up other deferred ones for minutes

**Found by** an independent test of the gateway. Beside 400 of them, a payment that was held for 2 s still waited after 80 s.

**Cause.** Since [reread-3](reread-3.md) each has a request of its own, and no payment joins a page until all of it is decided.

**Fix.** A page takes 16 of them, or up to 64 while none fails. Those that have not failed alone go first, newest first.

**Test.** It fails without the fix.

**Cost.** A good payment that came amid the bad ones still waits for its turn, since only its own request can tell it from them.
In one run after a short outage of the hook, 9,000 good payments were screened at about 120 a second.

The case that first showed it has not been run again.
