Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^TestDrillAfterATheft$'

# The drill after a theft wanted one call to pay a debt that a repair had divided

**Found by** a run of CI while the host took over half of every core: "was not paid the 6836000000 of its burns". The debt was right, and the last audit was sound.

**Cause.** `payDebt` pays as far as the next struck debt. The drill collects for the largest creditor. That time it was the one whom the thief also names, so forged debts could lie between its true ones.

**Fix.** The drill calls until nothing is owed, and wants the exact sum. With that creditor and 80 s more of traffic it needed two calls, and passed.
