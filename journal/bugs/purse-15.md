Status: open
Test: go test -C lab -tags known ./known -run TestAListByStageHasItsOnwardTransfers

# Lists and exports by stage leave out onward transfers

**Found by** an independent tester of 0.4.0.

**How it shows.** After a restart without the last ledger's node, `--stage arrived` exits 0 and lacks a row that it had.

**Cause.** `index/onward.go` turns "cannot tell" into the stage `forwarding`.

**The fix to try,** which has not been attempted yet. The same as for [purse-12](purse-12.md).
