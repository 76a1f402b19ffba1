Status: open
Test: scripts/forge test --match-test testExpectedFailureATokenWithALowLimitLetsTheVaultBeHandedOver

# A token with a low limit on the size of a transfer can block a handover

**How it showed.** By reading, beside [contracts-9](bug-contracts-9.md), and then in the test. With any limit below the Vault's balance, `handOver` reverted. The closed
bridge still delivers what is in flight and pays its debts, but takes no new transfer until the limit is lifted. No dollar that we test has such a limit.

**Cause.** The Vault moves its whole balance in one transaction.

**Fix.** In part. The Vault now halves the piece until the token takes it, and moves the balance in pieces of that size. With the tests' token, that works for any limit
down to a 500th of the balance. A much lower one needs more transfers than a transaction has gas for, and a costlier token reaches that point sooner. The call then reverts
whole. No change within one transaction can help that. A move in several was not built: it would leave the backing split between two Vaults, which `backing`, the monitor and the audit
would all have to follow.

**Test.** With a limit of a 10,000th, the call fails within 16,777,216 gas, and succeeds with more. The first case now passes as
`testATokenThatLimitsOneTransferLetsTheVaultBeHandedOver`.

**Cost.** None. Without a limit it is still one transfer.

**Tried against it.** `testAHandoverInPiecesMovesTheWholeBalance`, with random limits and balances, and a successor that the token refuses, which is handed nothing.
