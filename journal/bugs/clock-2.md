Status: fixed
Test: go test ./internal/services/gateway/store -run TestAWrongClockOpensNoNewDay

# A database whose clock jumps to another day gave that day's limits too

**Found by** a second reading of the fix of [field-8](field-8.md).

**How it showed.** An API key had spent its daily limit. The database's clock was then wrong by enough to show another day, and the key could spend that day's limit at once.

**Cause.** The day of the limits came from the database's clock alone. It stayed so through 0.4.0, because the case that found field-8 lets days pass by moving only that clock,
which no gateway can tell from a wrong one. That part of the case is wrong, and has been given up.

**Fix.** The day comes from `trueTime` of [clock-1](clock-1.md): the replica's own clock, once a ledger has confirmed it, overrules a database that differs by over a minute.

**What stays.** `trestle gateway recover` reads no block's time, so it closes the limits for the database's day.
