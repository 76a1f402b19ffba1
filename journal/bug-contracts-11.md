Status: open
Test: scripts/forge test --match-test testExpectedFailureATokenThatLimitsOneTransferLetsTheVaultBeHandedOver

# A token that limits the size of a transfer can block a handover

**How it showed.** By reading, beside [contracts-9](bug-contracts-9.md), and then in the test. With a limit below the Vault's balance, `handOver` reverts. The closed
bridge still delivers what is in flight and pays its debts, but takes no new transfer until the limit is lifted. No dollar that we test has such a limit.

**Cause.** The Vault moves its whole balance in one transfer.

**Fix.** None was built. A loop of smaller transfers would not fit a transaction under a low limit. A move in several transactions would leave the backing split
between two Vaults, which `backing`, the monitor and the audit would all have to follow.

**Test.** It expects the token's refusal.

**Cost.** None.

**Tried against it.** Nothing.
