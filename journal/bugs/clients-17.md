Status: fixed
Test: go test -C lab ./e2e -count 1 -run '^(TestALargeDebtIsPaidInFewParts)$' && go test ./internal/engine/following -count 1 -run '^(TestADebtThatARepairStruckIsNotCalledPaid)$'

# `PayDebt` failed half-way through a large debt, and called a struck one paid

**How it showed.** A debt of 500,000 under a burst cap of 280,000 ended with `CapsSpent` after its first part. If a repair struck a debt
while the call ran, it returned the creditor's last payment, of an earlier debt, as this one's.

**Cause.** Since [contracts-5](contracts-5.md) a payment spends the caps, and the client sent the next part at once. By reading, with
any room at all it would have sent a small part in every block. It took a debt of zero for a paid one.

**Fix.** A part is sent once the caps have room for the rest of the debt, or for the largest transfer. The call waits for the burst cap,
and says so if the daily cap is spent. It returns only a new payment that left nothing owed.

**Test.** The first failed on the code before the fix, and the second with the check undone.

**Cost.** The client does not pay a part that is smaller than that. The contract still does, if it is called directly.

**Tried against it.** The status of the last part lists both payouts as released.
A further reading found [clients-23](clients-23.md).
