Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestLosingTheBetterOfTwoNodesIsNoReorg|TestANodeThatIsCutOffIsNotBelieved)$' && go test ./internal/engine/sending -count 1 -run '^TestALagThatTheClockHidesMakesNoAnswerFalse$'

# A minted transfer was said to have "moved no money"

**How it showed.** In three ways. Losing the better of two nodes ended a wait with "a reorg undid the transaction". A node that was cut
off denied a minted, final deposit, also as the one of two that answered (F2). One node's denial was counted again on each retry.

**Cause.** The client never asked whether a node was current, and half of the nodes were enough.

**Fix.** Every answer rests on an `ethrpc.View`: more than half of the listed nodes on one branch, with a head no older than the new
`max_head_age`. A head can be recent and still lack the transfer, so an absence also needs a block that was made after it was first
noticed. Otherwise the answer is `ErrCannotTell`. `Pay` needs no proof to send again, since that is safe.

**Test.** The first two tests failed on the code before the fix, and the original form of the third at 7c56a28.
`TestOnlyABlockMadeSinceProvesThatATransactionWasDropped` fails without the check of the block's time.

**The SDK and the web app.** `wait` never says that a transaction moved no money: for one that failed or is in no block it throws an
`UnconfirmedError`. Whether to send is read from the contract, which refuses a call that rests on an old history.

**Cost.** "No such transfer" takes up to a block time, and is never said on a ledger that makes no block. With one of two nodes down,
or an idle ledger and the default `max_head_age`, only final transfers have a status, and there is no balance or quote.
Payments are still sent. A read costs a round trip for the heads, and one more for each query by block number.

**Tried against it.** A node cut off for 5 s and for 45 s, one that lags by 10 s, a dead node beside a stale one, and look-ups by hash and
by ID. A second reading found that a clock which is slow by as much as a lone node lags hid that lag. The block must now also be later
than the other ledger's head was, and `TestASlowClockDoesNotHideANodesLag` failed without that. Only a slow clock and the nodes of both
ledgers, all behind by the same time, look like the present ([clients-24](clients-24.md)). It also found
[clients-14](clients-14.md), and a third reading [clients-19](clients-19.md). An `owed` transfer can be final and yet be paid later, so it is never
reported from nodes in doubt (`TestOwedIsNotReportedFromNodesInDoubt`).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
