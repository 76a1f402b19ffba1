Status: open
Test: go test ./transfer -run TestALargerTransferInFlightCountsAgainstTheDailyCap

# Near the daily cap, a deposit is admitted though a larger one in flight takes its room

**Found by** the SDK's scene `many orders over the cap`, which once hung while it waited for its deposits to be minted.

**Cause,** by reading and arithmetic. The estimate of a wait, in Go and in the SDK, counts only the lanes up to the deposit's own. A larger transfer that is final earlier is delivered first, and spends the same cap.
The scene before had left 40,000 in flight in lane 2, beside which 28 deposits of 10,000 are admitted where 24 fit. Those that do not fit are refunded at their deadline.

**Why it is open.** Counting every higher lane would let a backlog of large transfers, which cannot all fit, refuse smaller ones that would go. No fix has been tried.

**Changed test.** The scene before now waits for its own mints, and this one also asserts that at most 24 are sent. Nobody else has read that change.
