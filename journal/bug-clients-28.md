Status: open
Test: go test ./client ./internal/admin -count 1 -run '^(TestANodeOfAnIdleLedgerThatIsCutOff.*|TestOneSignerOnAnotherBranchOfAnIdleLedgerHasAVeto|TestAnIdleLedgerIsShownToBeCurrent.*|TestNothingIsConcludedFromAnIdleLedgersOldBlockButCallsAreSent)$' && make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGivesNoOldBalanceWithASlowClockOrOnAnIdleLedger$'

# A cut-off node of an idle ledger passes for current

**How it showed.** In a second reading of [outside-5](bug-outside-5.md). With a `max_head_age` over five minutes, which the manual asks for on a ledger without empty blocks,
a node that had been cut off called a minted deposit `signing`. An audit, `admin status` and the admin's "Nothing to do" could be as old as that limit too.

**Cause.** Such a ledger may never make another block, so none was waited for.

**Fix.** `audit` and `admin` wait 30 s for a new block, and then say that they cannot tell. They ask no signer, since the signers may be the thieves. The admin's calls are sent all
the same, `admin status` shows what it has before it fails, and an audit of given blocks needs no new one.
The client needs a new block, or three signers that are signing and have its nodes' newest block as theirs, by the `head_hash` in their feeds. **Any one signer has a veto**, if its newest block is not on
the nodes' branch, at whatever height. Otherwise the client cannot tell. A denial always needs a new block. Payments, and what is final, need neither.

**Still open** for a stage, a balance, a quote or a refusal, if three signers name the very block at which the client's nodes were cut off, and no honest signer that has a later one answers within 2 s.
It is open for the SDK's `balance`, which has an expected failure of its own, and by reading for its refusals, with a `maxHeadAge` over 300, since it knows no signers ([sdk-26](bug-sdk-26.md)).
The answer is true as of its blocks, which a command names and a Go value dates in `AsOf`.

**Nothing that the client can ask closes that.** Take a ledger on which nothing has happened since the cut. Every node and signer in reach sends the same replies, and there the answer is right.
So a rule that ever answers on a quiet ledger answers here too. Requiring all five signers would leave the case in which all are cut off, and let one that is down withhold every answer.

**Requiring a new block was built, and undone.** The expected failure went away, and `TestANodeOfAnIdleLedgerThatIsCutOffDoesNotPassForCurrent` failed: with every node and signer up and current, `Balance` could not tell.
Only a transaction makes a block, and a question has no key, so that lasts for good, with no fault at all. It breaks N8, on a kind of chain that the manuals support.

**Test.** The cases without signers, and with three or four that are cut off, were expected failures or new, and pass. Each failed without its fix, as did those in which two signers understate their height, and the admin's.
So did the cases of a replaced branch, with the hash ignored, and of one signer on another branch, without the veto. The case with all five cut off is expected to fail.

**Cost.** On a ledger that idles, `audit` without ranges and `admin status` exit 1 after 30 s unless someone sends a transaction. So does a command without `--send` that finds nothing to do there,
which also delays its calls on the other ledger by 30 s, unless they are a pause or a cancellation. The client cannot tell while three signers are down, or their nodes lag. Feeds have a new field.
One signer that lies, or is stuck on a replaced branch, can withhold the client's answers until the next block, or until it is taken out of the file. One whose feed hangs costs 2 s for each ledger that idles.

**Tried against it.** A further reading of the first fix found that it took the third highest of as few as three heights, which one liar could choose, and counted signers that abstain.
It also kept that height for a whole wait, so a reorg to a shorter branch could hold the wait without a word. Those are fixed.
Another reading closed the case of a replaced branch. A recovery on an idle ledger found [clients-29](bug-clients-29.md).
A further one took the veto out in two ways, and tests failed. It found that a cache could answer for the signers ([clients-41](bug-clients-41.md)).
