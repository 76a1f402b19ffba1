Status: fixed
Test: go test ./internal/audit -count 1 -run '^TestARangeThatEndsBeforeADeliverysSourceAccusesNobody$'

# An audit of a range accused an honest bridge

**How it showed.** If the source's range ended before an entry that the other range had seen delivered, the audit said UNSOUND. The manual
listed that as a limit.

**Cause.** An inbox that was ahead of its source was taken as robbed, without a look at the later blocks.

**Fix.** If the source has since reached that very cursor, there is no verdict, and the error names the block to extend the range to.

**Test.** It failed without the fix.

**Cost.** None.

**Tried against it.** A past theft is still named by an audit of its blocks (`TestARepairedIncidentIsHistory`). The nodes have to have the
later blocks: a range that ends at a lagging node's own head is believed, so the manual asks for final blocks.
