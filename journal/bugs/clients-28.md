Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# A cut-off node of an idle ledger passes for current

**How it showed.** In a second reading of [outside-5](outside-5.md). With a `max_head_age` over five minutes, which the manual asks for on a ledger without empty blocks,
a node that had been cut off called a minted deposit `signing`. An audit, `admin status` and the admin's "Nothing to do" could be as old as that limit too.

**Cause.** Such a ledger may never make another block, so none was waited for.

**Fix.** `audit` and `admin` wait 30 s for a new block, and then say that they cannot tell. They ask no signer, since the signers may be the thieves. The admin's calls are sent all
the same, `admin status` shows what it has before it fails, and an audit of given blocks needs no new one.
The client and the SDK need a new block too, for every answer that is not final. They cannot tell after 40 s and 30 s. The client's error says what its nodes show, and as of which blocks.
Payments, and what is final, need none.

**Why nothing less will do.** An earlier fix also took the word of three signers whose newest block was the nodes', and gave any one a veto. That stayed wrong if every signer in reach was cut off at that block, or lied.
Take a ledger on which nothing has happened since the cut. Every node and signer in reach sends the same replies, and there the answer is right. So a rule that ever answers on a quiet ledger
answers in the cut too. Requiring a new block had been built and undone for its cost. It now stays, and the signers are no longer asked for their blocks.

**Test.** The cases of the client with all five signers cut off, and of the SDK's `balance`, were expected failures. Both now say that they cannot tell, as does a refusal of the SDK.
With a new block, the answer is given. The admin's case failed without its fix.

**Cost.** On a ledger that idles, and with no fault at all, a balance, a quote, a refusal or a stage that is not final is "cannot tell" unless somebody's transaction makes a block meanwhile. The exit code is then 1, and the
text has what the nodes show. A wait for an end that is not final lasts until the next block, unless it saw that end's block come. `relay` begins up to 40 s later, and needs the transaction's hash.
`audit` without ranges and `admin status` exit 1 there after 30 s. So does a command without `--send` that finds nothing to do there,
which also delays its calls on the other ledger by 30 s, unless they are a pause or a cancellation.

**Tried against it.** A node on a replaced branch, as long as the true one or longer, and one that stays cut off while the ledgers go on. A recovery on an idle ledger found [clients-29](clients-29.md).
A second reading of the last part, which ran no client on an idle ledger, found [clients-60](clients-60.md).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
