Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestAHandoverBetweenTwoPaymentsIsNotListedInPart$'

# The status of a handover that also pays debts left out what the successor paid

**How it showed.** In a second reading of [rpc-61](rpc-61.md), whose fix did not cause it, with no fault. In one transaction, the admin has a Vault pay one debt and hand over, and the successor pay another.
By their IDs, both payouts are `released` by that transaction. By its hash, the retired bridge's client listed only the first, and gave no error.

**Cause.** The client looked for a successor's payments only if it had found no transfer.

**Fix.** A retired bridge's client looks for them in any transaction, and returns `ErrCannotTell` if a later Vault logged a payment in it. Without a whole receipt, it reads the later Vaults' payments in that block,
so a Vault's own transfers are still followed. If the nodes refuse those logs, it cannot tell.

Since [rpc-64](rpc-64.md), it reads the Vault's state at that block in place of those logs.

**Test.** That transaction, with receipts and without. Both cases fail without the fix. The test of rpc-61 still follows a retired Vault's own payment without a receipt.

**Cost.** That transaction has no status by its hash. Without a whole receipt, a retired bridge's status takes one more call for each Vault, one besides, and a log query for each later Vault.
With one, it takes no more, unless another contract logged the payment of a debt in it.

**Tried against it.** The client's tests. In a second reading, both cases failed with the fix taken out. Without a receipt, a node that leaves out the successor's log still got the partial list ([rpc-64](rpc-64.md)).
