Status: open
Test: go test ./client -count 1 -run '^TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrentWithoutSigners$'

# Without the signers, a cut-off node of an idle ledger passes for current

**How it showed.** In a second reading of [outside-5](bug-outside-5.md). With a `max_head_age` over five minutes, which the manual asks for on a ledger without empty blocks,
a node that had been cut off called a minted deposit `signing`. An answer can be as old as that limit.

**Cause.** Such a ledger may never make another block, so none is waited for.

**Fix.** In part: the client now holds its nodes to the signers' height, as outside-5 describes.

**Still open** if fewer than three honest, current signers can be reached, and for `audit` and `admin`, which ask no service of the bridge. No fix is possible from the nodes alone. Take a ledger on which
nothing has happened since the cut: its nodes send the same replies, and there the answer is right. Only a transaction could force a block, and a question has no key.
The commands name the blocks that they describe, and are true as of those. `--max-head-age` applies to both ledgers, so give the limit in the client's file if only one idles.

**Test.** It is expected to fail.

**Cost.** None.

**Tried against it.** The signers' heights, which close the case in which they answer.
