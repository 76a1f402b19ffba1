Status: fixed
Test: go test ./internal/tools/payroll -run NotCalledLost

# Through a node that lagged, a paid row became `unknown`

**Found by** an independent test of the clients. There had been no reorg. It came from the fix of [clerk-1](clerk-1.md).

**Cause.** A row that had been final was called lost if the source's nodes lacked it, however far behind they were.

**Fix.** The run first waits for its nodes as in [teller-1](teller-1.md), and looks again.

**Test.** It fails without the fix.

**Cost.** Up to a block for every 1,000 rows among which one is lost.
