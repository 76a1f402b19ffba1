Status: open
Test: go test ./client -count 1 -run '^TestAHandoverBetweenTwoPaymentsShowsBoth$'

# The status of a handover that also pays debts leaves out what the successor paid

**How it shows.** In a second reading of [rpc-61](bug-rpc-61.md), whose fix did not cause it, with no fault. In one transaction, the admin has a Vault pay one debt and hand over, and the successor pay another.
By their IDs, both payouts are `released` by that transaction. By its hash, the retired bridge's client lists only the first, and gives no error.

**Cause.** The client looks for a successor's payments only if it has found no transfer.

**Why it is open.** No money is at risk, and each payout's own status is right. By reading, only the admin can make such a transaction, once for each Vault, since a retired Vault logs nothing about transfers.
A fix must still follow a Vault's own payment without a receipt. It was not tried.

**Until then.** Ask for the payout by its ID or its burn.

**Test.** That transaction, as an expected failure.
