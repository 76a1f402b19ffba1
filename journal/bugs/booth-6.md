Status: fixed
Test: go test ./internal/services/gateway/intake -run 'TestAKeysDailyLimitHoldsWhateverAccountItActsFor|TestAReplacedKeyKeepsItsLimits'

# An API key passed its limits by acting for another account, or by being replaced

**Found by** an independent tester of 0.4.0.

**How it showed.** An owner's key with a `daily_amount` of 100 paid 300, for three accounts. And a key that was replaced as the manual says had no limits, unless the flags were given again.

**Cause.** Spending was counted under the account that a request acts for. Limits belonged to a secret, though spending belongs to a name.

**Fix.** A key's spending is counted under its own account. A key that is issued under a name takes each limit that its request leaves out from the last key of that name, even a revoked one.
A key without limits needs a new name.

**Cost.** On the day of the upgrade, what an owner's key has spent for other accounts is not in its sum.
