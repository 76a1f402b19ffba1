Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# Through a node that had just been cut off, a status could be 40 s old

**How it showed.** The list of promises had it as a limit, X20, which the brief does not allow. If a ledger's only listed node, or most of them, was cut off
less than `max_head_age` ago, `status` called a minted deposit `signing`. A balance, a quote, a refusal or an audit could be as old. It is what was left of
[F1](F1.md), and the client's side of [api-23](api-23.md).

**Cause.** Until its head is too old, a node that is cut off answers as a current one does.

**Fix.** Whatever is not final waits until each ledger that could change it has a new block, stamped after the question (2 s before it was allowed until [outside-19](outside-19.md)). That holds for a status,
a balance, a quote, a refusal, "paid already", `audit` and `admin status`. A wait, a payment or a command needs that block once, and a payment's own block counts.
The admin's other commands had such a wait, but skipped it for a `max_head_age` over a minute, which `trestle init` writes for Ethereum.

A ledger that makes no empty blocks cannot give that proof: its nodes send exactly what nodes that are cut off would. A `max_head_age` over five minutes
says that the ledger is such a one, and there the client asks the signers for their heights instead. Three must have no later block than its nodes.
Without them it cannot tell ([clients-28](clients-28.md)).

**Test.** The first test was an expected failure. The second asks each kind of question through nodes that stop, and through nodes that go on.

**Cost.** Those answers take up to one block of the slower ledger, 12 s. A wait reports no progress until then, but ends no later. While a ledger is halted,
they are "cannot tell" at once, and not after 40 s. Sending waits for nothing. On a ledger that idles, a question costs a request to each signer, and up to 2 s if feeds hang.

**Tried against it.** The tests of `lab/e2e` that cut off, halt and delay nodes. Two of them asked about a halted ledger, and now have to say that it idles.
A second reading found the old answer again wherever the ledger was said to idle, and added the signers' heights. The third test failed without them.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
