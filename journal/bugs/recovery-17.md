Status: fixed
Test: go test ./internal/tools/audit -count 1 -run '^TestARangeThatEndsBeforeADeliverysSourceAccusesNobody$'

# An audit of a range accused an honest bridge

**How it showed.** If the source's range ended before an entry that the other range had seen delivered, the audit said UNSOUND. The manual
listed that as a limit.

**Cause.** An inbox that was ahead of its source was taken as robbed, without a look at the later blocks.

**Fix.** If the source has since reached that very cursor, there is no verdict, and the error names the block to extend the range to.

**Test.** It failed without the fix.

**Cost.** None.

**Tried against it.** A past theft is still named by an audit of its blocks (`TestARepairedIncidentIsHistory`). A second reading had an honest
bridge accused by a range that ended at a lagging node's own head, or on a branch since replaced. A range that finds an inbox at fault now needs current nodes
that hold both blocks, and a verdict on the present (`ConfirmFaults`). `TestARangeThatEndsAtALaggingNodesHeadAccusesNobody` failed without that.
A further reading read that change and ran its test, and found nothing.
