Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestAMonitorThatKeptItsDiskReadsAnAbsenceLongerThanItsLookback$'

# A monitor that was away for over a day did not read all that it missed

**Found by** a reading of the manuals: the runbook of an upgrade says that it does.

**How it showed.** While the monitor was down, the Escrow got a gift of 1,000 and then lost 10. With the loss older than `lookback`, the monitor returned with no pause and no alert.

**Cause.** It read deliveries back to its bookmark, but the books and the token's events only as far as `lookback` before the present.

**Fix.** `lookback` counts from the first start on this disk, which `memory.json` keeps.

**Cost.** After a long absence it reads for longer, in the same bounded steps.
