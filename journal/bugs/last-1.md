Status: open
Test: none yet

# After 3 s of errors, a screening hook with two workers screens under one payment a second

**Found by** an independent test of the fix of [dock-1](dock-1.md). After 30 s, 20 of 300 payments had been screened. A new payment succeeded meanwhile.

**Cause,** by reading. The payments of a failed request are asked about only alone, 16 at a time, so most time out in the hook's queue. No fix has been tried.
