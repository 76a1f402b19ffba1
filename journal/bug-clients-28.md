Status: open
Test: go test ./client ./internal/admin -count 1 -run '^(TestANodeOfAnIdleLedgerThatIsCutOff.*|TestAnIdleLedgerIsShownToBeCurrent.*|TestNothingIsConcludedFromAnIdleLedgersOldBlockButCallsAreSent)$'

# A cut-off node of an idle ledger passes for current

**How it showed.** In a second reading of [outside-5](bug-outside-5.md). With a `max_head_age` over five minutes, which the manual asks for on a ledger without empty blocks,
a node that had been cut off called a minted deposit `signing`. An audit, `admin status` and the admin's "Nothing to do" could be as old as that limit too.

**Cause.** Such a ledger may never make another block, so none was waited for.

**Fix.** `audit` and `admin` wait 30 s for a new block, and then say that they cannot tell. They ask no signer, since the signers may be the thieves. The admin's calls are sent all
the same, `admin status` shows what it has before it fails, and an audit of given blocks needs no new one.
The client needs a new block, or three signers that are signing and have its nodes' newest block as theirs, by the `head_hash` in their feeds. Otherwise it cannot tell. Payments, and what is final, need neither.

**Still open** for the client, if three signers name the very block at which its nodes were cut off: they are cut off there too, or dishonest.
Nothing that the client can ask closes that. Take a ledger on which nothing has happened
since the cut: those nodes and signers send the same replies, the other two signers may be the liars, and there the answer is right. Only a transaction could force a block, and a question has no key.
The client could only give no balance or quote at all on a ledger that idles. The answer is true as of its blocks, which a command names and a Go value dates in `AsOf`.

**No fix is left to try.** A veto for any one signer would narrow it to the case in which all that answer are cut off or dishonest. It would not close it, and one liar could
then withhold every balance and quote for as long as the ledger idles. It was not built.

**Test.** The case without signers was an expected failure, and passes. It failed without the fix, as did those in which two signers understate their height, and the admin's.
So did the cases of a replaced branch, as long as the true one and longer, with the hash ignored.
The case with three signers that are cut off is expected to fail.

**Cost.** On a ledger that idles, `audit` without ranges and `admin status` exit 1 after 30 s unless someone sends a transaction. So does a command without `--send` that finds nothing to do there,
which also delays its calls on the other ledger by 30 s, unless they are a pause or a cancellation. The client cannot tell while three signers are down, or their nodes lag. Feeds have a new field.

**Tried against it.** A further reading of the first fix found that it took the third highest of as few as three heights, which one liar could choose, and counted signers that abstain.
It also kept that height for a whole wait, so a reorg to a shorter branch could hold the wait without a word. Those are fixed.
Another reading closed the case of a replaced branch. An absurd height no longer counts for anything: two liars can withhold an answer only while a third signer is out.
A recovery on an idle ledger found [clients-29](bug-clients-29.md).
