Status: fixed
Test: scripts/forge test --match-test 'testAHandoverInPiecesThatIsPausedHalfWayOpensPaused|testNoMoneyMovesAndBothDirectionsGoOn'

# A token with a limit on the size of a transfer could block a handover

**How it showed.** By reading, beside [contracts-9](contracts-9.md), and then in the test. With any limit below the Vault's balance, `handOver` reverted, and the closed
bridge took no new transfer. A first fix moved the balance in pieces, which under a low limit did not fit a transaction. No dollar that we test has such a limit.

**Cause.** The Vault moved its whole balance in one transaction.

**Fix.** The Vault halves the piece until the token takes it, and moves at most 100 pieces in a call. The first call retires it. Anyone can make the further ones, and the
successor opens with the last. So while the dollars are split, neither Vault takes a deposit, a delivery or a change. A waiting successor's `backing`, which the monitors
follow, and the audit count both balances. `trestle admin hand-over --send` goes on until the successor has opened.

**Test.** With a limit of a 10,000th, and 16,777,216 gas for each call. Before, it was an expected failure.

**Cost.** Without a limit it is still one transaction. With one, it takes a transaction for each 50 to 100 times the limit, and debts are not paid meanwhile. If the token
stops half-way, the move waits for it, and no other successor can be named. A deposit costs 48 more gas. `trestle deploy` refuses a predecessor that is itself still waiting.
The successor's `takeOver` is first called in the last transaction, so one that reverts there would keep the dollars that it has, where a single transaction would have been undone.
This build's has no way to refuse its predecessor, and `close`, `endorse` and `hand-over` accept no other code.

**Tried against it.** Random limits and balances. A pause, a gift and a token that stops half-way, with a debt that is most of the balance
(`testNothingElseHappensWhileTheDollarsAreSplit`). `TestAHandoverInSeveralTransactionsIsFinishedAndStaysSound` runs the command's loop, also through a reorg, with a full audit of both
deployments in every block.
`TestATakeoverInSeveralTransactionsIsWatched` has both monitors follow it, with and without a theft half-way.
The drills of a move pass. A move in several transactions has run only on the ledgers in memory.
A second reading had a stranger continue with random arguments, gas, gifts and a reentrant hook (`testAStrangerCanOnlyFinishAHandover`), and removed each of the 17 guards
of `handOver` and `backing`, which the tests all caught. The invariants move only in one call. The drills now see `deploy` refuse a waiting predecessor. It found three faults
outside the contracts: [recovery-36](recovery-36.md), [recovery-37](recovery-37.md) and [recovery-38](recovery-38.md).

**Since then** that test has gone with the contracts of version 1. The tests above show that their handover in pieces still ends, and that a later move transfers no dollars.
