Status: fixed
Test: go test ./internal/tools/payroll -run TestACopyWhoseRowsHaveAllMovedDown

# A renumbered payroll under a new name paid a queued row twice

**Found by** an independent test of the clients. A row was inserted at the top, and the file was saved as a copy.

**Cause.** The fix of [pay-18](pay-18.md) compared payments only with runs that had a row's reference and recipient.

**Fix.** One shared reference is enough.

**Test.** It fails without the fix.

**Cost.** None.
