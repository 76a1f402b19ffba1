Status: fixed
Test: go test ./internal/services/gateway/recovery -run 'TestAKeyThatSchema2PrunedNeverPaysAgain|TestOldKeysThatNoNodeHasCanBeGivenUp'

# A key that 530cbd75 had already pruned paid again after the upgrade

**Found by** an independent test of the fix of [guard-1](guard-1.md).

**How it showed.** The old binary paid and pruned two keys. After the upgrade, requests for 521 dollars had paid 1,041.

**Cause.** The old release deleted the key's only trace in the database.

**Fix.** The migration notes whether anything was pruned or recovered. If so, the leader reads the treasury's old tags from both ledgers, a page at a time, and new keys get 503 until it has them all.
A request with such a tag and recipient then gets a 409 that names the old payment. A repeat with a `ledger_reference` is left to the ledger, as before.

**What cannot be fixed.** A tag has 32 bits, so the answer is "cannot tell", and not the old status. A pruned key that never paid from the treasury left no trace, and counts as new.
If no node has the logs, nothing has the keys. The gateway then waits until the operator runs `gateway forget-old-keys`.

**Test.** 530cbd75's code pruned its database. Without the fix it pays the keys again. On the real programs with SQLite, the same requests now pay 521.

**Cost.** Such an upgrade needs all of the treasury's logs, takes no new payments while it reads them, and keeps a row for each old payment. Each later commit of payments makes one more query.
With N old payments to its recipient, a new key is refused with a chance of N in two billion ([till-3](till-3.md)).
