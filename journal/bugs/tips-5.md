Status: limit
Test: go test ./internal/services/monitor -count 1 -run '^TestANodeThatShowsALongHaltLateCostsAPauseThatAResumeEnds$'

# A node that shows a long halt late gets an honest bridge paused

**Found by** an independent test of the fix of [hub-1](hub-1.md). It is the cost of [known-7](known-7.md), and no release had it.

**How it showed.** With a `max_head_age` of 10 s, Ashgrove halted for 25 s, and the monitor's only node was 25 s behind. An honest deposit of over 4% of the daily cap was paused as `unverified`.

**Cause.** The node stands still for the length of the halt, while the signers' nodes have moved on.

**Why it is a limit.** Where two histories look alike, the monitor pauses, as SECURITY.md says. A resume ends that pause. For that time the monitor reads exactly what it would in a true halt with a theft. A longer wait only moves the bound, and gives a thief the burst cap's refill for as long.
With the defaults it takes a lag of over a minute, and 80,000,000 delivered meanwhile. Three nodes outvote the one that lags.

**A fourth signature does not settle it.** Three stolen keys cannot make one, so the monitor could read the signers' feeds, and take a fourth signature over the inbox's cursor as proof that its node lags. That was not built:

- SECURITY.md bounds the loss to four or five stolen keys by the same pause. They would then take the daily cap from a halted source, in place of 4% of it. That trades money for a false pause.
- The bridge must work with three honest signers up. There is no fourth signature then, and the two histories are again the same.

A second reader checked that argument, and found no hole in it.
