Status: fixed
Test: go test ./transfer -run 'TestALargerTransferInFlightCountsAgainstTheDailyCap|TestQueueWait'

# Near the daily cap, a deposit was admitted though a larger one in flight took its room

**Found by** the SDK's scene `many orders over the cap`, which once hung while it waited for its deposits to be minted.

**Cause.** The estimate of a wait, in Go and in the SDK, counted only the lanes up to the deposit's own. A larger transfer that is final earlier is delivered first, and spends the same cap.

**Fix.** Higher lanes count against the daily cap, up to the room that the contracts give them. So a backlog of them leaves lane 0 what it cannot take, and a lane whose next transfer cannot fit counts for nothing.

**A second cause,** in the SDK's `submitBatch`: a transaction that was judged at an older block than its sibling's left that sibling out, so 40 deposits were sent where 32 fit.
Each sibling now counts unless that block has it. The scene `slow sibling over the cap` fails without that.

**Test.** The first was an expected failure before the fix.

**Cost.** No ledger shows which of two lanes' transfers will be final first. A deposit that fits only if it is delivered before the larger ones is not sent, and the refusal says that it cannot tell.
It used to say that the deposit would be refunded. The cases with `mayFit` in `TestQueueWait` tell the two apart.
`submitBatch` reads the references of siblings that are under way.
