Status: open
Test: go test ./internal/services/monitor -count 1 -run '^TestExpectedFailureANodeThatShowsALongHaltLatePausesNothing$'

# A node that shows a long halt late gets an honest bridge paused

**Found by** an independent test of the fix of [hub-1](hub-1.md). It is the cost of [known-7](known-7.md), and no release had it.

**How it showed.** With a `max_head_age` of 10 s, Ashgrove halted for 25 s, and the monitor's only node was 25 s behind. An honest deposit of over 4% of the daily cap was paused as `unverified`.

**Cause.** The node stands still for the length of the halt, while the signers' nodes have moved on.

**Why it is open.** For that time the monitor reads exactly what it would in a true halt with a theft. A longer wait only moves the bound, and gives a thief the burst cap's refill for as long.
With the defaults it takes a halt and a lag of over a minute each, and 80,000,000 delivered meanwhile. Three nodes outvote the one that lags.
