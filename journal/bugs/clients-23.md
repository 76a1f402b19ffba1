Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestADebtThatWaitsForTheCapsWakesAnIdleLedger)$'

# On an idle ledger, `PayDebt` never saw the caps refill

**How it showed.** With the caps spent on a ledger that made no further block, every call found them spent and sent nothing.

**Cause.** Since [clients-17](clients-17.md) the call reads the room at the newest block, and such a ledger makes one only for a transaction.

**Fix.** If there is no room and that block is 30 s old, the call sends an empty transaction, as a coordinator does.

**Test.** On the code before the fix, nothing reached the pool in three minutes.

**Cost.** One empty transaction in 30 s at most, while the call waits on such a ledger.

**Tried against it.** By reading, the contract refuses caps that are too low for the largest part, so the room always comes.
