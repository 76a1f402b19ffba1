Status: open
Test: go test ./internal/services/monitor -count 1 -run '^(TestExpectedFailureThreeUnwatchedKeysTakeOneDailyCapAtMost)$'

# With no monitor, three keys take a daily cap from each ledger

**Found by** an independent test of the contracts and the quorum.

**How it showed.** Under daily caps of 1,000,000, three keys took 900,000 dollars and 900,000 tokens, and queued 4,500,000 of refunds by forging expired deposits.

**Cause.** Each inbox has a cap of its own, and an expired deposit spends only the Minter's burst cap.

**Fix.** None without new contracts.

- *Two caps.* One ledger learns of the other's spending only from the signers, who are the thieves. So one limit can only be kept as two fixed shares, which the two caps are: set their sum to what may be lost.
- *The refunds.* They are paid within the Vault's daily cap, so they add nothing to a day's loss, and a repair voids the rest. It would not help if honest signers refused them, since the three keys can sign them.
  The Minter could charge expired deposits to a daily cap of their own. That was not built.

**Test.** It is expected to fail: the keys take 16,000,000 under caps of 10,000,000. It does not queue the refunds.

**Cost.** None.
