Status: open
Test: go test -C lab -tags known ./known -run TestAnOrderThatSomebodyElseSubmitsIsInTheStatement

# An order that somebody else submits is in no statement

**Found by** an independent tester of 0.4.0.

**How it shows.** The payment is `succeeded` with a `fee_paid` of 2, and the final statement has no line, no revenue and no `missing`. A second tester found it as tally-4.

**Cause.** `Seal` enters no batch that needs no sending, in case an earlier request has counted it.

**The fix to try,** which has not been attempted yet. Record with each transfer whether a statement counts it.
