Status: open
Test: go test ./client -count 1 -run '^TestNodesThatLagALittleProveNoAbsence$'

# Through nodes that lag by under 3 s, the client denies a transfer that is in a block

**How it shows.** It breaks K15 and N1. At f22fcdc, in the story `denials`, all three of the command's nodes got each block 2.7 s late, and blocks came every 2 s. A validator had shown `deposits/0/4055`, and `trestle status` was then asked for it.
Twice it answered within 0.7 s: "no such transfer: that lane has 4040 as of Ashgrove block 68". That block was stamped 2.3 s before the question. A replica on the same nodes denied nothing.

**Cause.** The fix of [outside-5](bug-outside-5.md) takes a block for newer than the question if it arrives afterwards and is stamped at most `StampSlack`, 2 s, before the question's whole second. client.md promises a block that was made after it.
By reading, `AwaitNewBlock`, which the audit and the admin use, has the same rule. The SDK now needs a later second than an API replica's time ([clients-24](bug-clients-24.md)). It matters only where blocks are under 3 s apart.

**Fix.** None was tried. The API asks for a stamp after the request. Here that would cost up to a block more on Brindle, and at times a whole block on Ashgrove.

**Test.** The client's rule on a simulated clock, as an expected failure. `denials` can show it on real processes, but not in every run.
