Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^(TestABalanceShowsNoDebtThatASuccessorHasPaid)$'

# After a handover, `balance` showed a debt that had been paid

**How it showed.** With the old deployment file, money that the successor had paid was shown both as held and as owed.

**Cause.** A Vault that has handed over keeps its debts as they were.

**Fix.** `Balance` asks the Vault that holds them now, as `Status` does.

**Test.** It failed on the code before the fix.

**Cost.** None.

**Tried against it.** A debt that the successor has not paid yet is still shown.
A further reading ran the test and read the fix, and found nothing.
