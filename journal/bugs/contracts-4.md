Status: fixed
Test: scripts/forge test --match-test 'testADepositThatNeverFitsIsRefunded|testFiveDaysOverTheCapMintWhatTheCapAllowsInEveryWindow'

# An expired deposit that did not fit the daily cap was never refunded

**How it showed.** With 70% of a daily cap of 1,000,000 in use, a deposit of 250,000 was neither minted nor refunded a week later, and nor was the one
behind it. With demand 11% over the cap, a whole day minted nothing.

**Cause.** The inbox wanted room under the daily cap before it looked at the deadline, and expired deposits spent that cap.

**Fix.** An expired deposit spends only the Minter's burst cap. Its refund still spends both of the Vault's. [overload-and-fees](../overload-and-fees.md) has the options.

**Test.** Both tests fail when expired deposits are made to spend the daily cap again.

**Cost.** Three keys can queue forged refunds at the burst cap's rate, though the Vault pays them only within its caps. A new deployment is needed.

**Tried against it.** A second reading ran the tests, the planted bugs, and the invariants with three new seeds. By reading, an
entry cannot expire between being charged and being settled, since both use one block's time.
