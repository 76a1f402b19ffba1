Status: open
Test: go test ./client ./internal/admin -count 1 -run '^(TestANodeOfAnIdleLedgerThatIsCutOff.*|TestAnIdleLedgerIsShownToBeCurrent.*|TestNothingIsConcludedFromAnIdleLedgersOldBlockButCallsAreSent)$'

# A cut-off node of an idle ledger passes for current

**How it showed.** In a second reading of [outside-5](bug-outside-5.md). With a `max_head_age` over five minutes, which the manual asks for on a ledger without empty blocks,
a node that had been cut off called a minted deposit `signing`. An audit, `admin status` and the admin's "Nothing to do" could be as old as that limit too.

**Cause.** Such a ledger may never make another block, so none was waited for.

**Fix.** `audit` and `admin` wait 30 s for a new block, and then say that they cannot tell. They ask no signer, since the signers may be the thieves. The admin's calls are sent all
the same, `admin status` shows what it has before it fails, and an audit of given blocks needs no new one.
The client needs a new block, or three signers that are signing and have no later block than its nodes. Otherwise it cannot tell. Payments, and what is final, need neither.

**Still open** for the client, if three signers report no higher block than its cut-off nodes: they are cut off or dishonest too, or the nodes were left on a replaced branch that
is no shorter. Feeds give no hash, which would close that last case. Nothing that the client can ask closes the others. Take a ledger on which nothing has happened
since the cut: those nodes and signers send the same replies, the other two signers may be the liars, and there the answer is right. Only a transaction could force a block, and a question has no key.
The client could only give no balance or quote at all on a ledger that idles. The answer is true as of its blocks, which a command names and a Go value dates in `AsOf`.

**Test.** The case without signers was an expected failure, and passes. It failed without the fix, as did those in which two signers understate their height, and the admin's.
The case with three signers that are cut off is expected to fail.

**Cost.** On a ledger that idles, `audit` without ranges and `admin status` exit 1 after 30 s unless someone sends a transaction. So does a command that finds nothing to do there,
which also delays its calls on the other ledger by 30 s, unless they are a pause or a cancellation. The client cannot tell while three signers are down.

**Tried against it.** A further reading of the first fix found that it took the third highest of as few as three heights, which one liar could choose, and counted signers that abstain.
It also kept that height for a whole wait, so a reorg to a shorter branch could hold the wait without a word. Those are fixed.
