Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestAHandoverBetweenTwoPaymentsIsNotListedInPart$'

# Without a receipt, a node that lags can hide what a successor paid in the handover

**How it shows.** In a second reading of [rpc-62](rpc-62.md), whose fix leaves it and did not cause it. One transaction has a Vault pay a debt and hand over, and the successor pay another.
The nodes refuse its receipt, and a load balancer sends the query for the successor's payments in that block to a node that returns none. The status lists one of the two payouts, and gives no error.
When every query for the successor's logs got none, it gave an error.

**Cause.** That query names the block by number, and its answer is not checked against the successor's count of payments.

**Fix.** That query is gone. Without a whole receipt, a retired bridge's client lists a transaction's transfers only if the Vault's state, read by the hash of that block, is not yet retired. Otherwise it cannot tell.

**Test.** That case, which fails without the fix, and one in which the nodes refuse that state. The test of rpc-61 still follows a Vault's own payment from before the handover.

**Cost.** Without a whole receipt, a retired bridge's client cannot tell by hash for a transaction on Ashgrove from the handover's block on, nor for an earlier one whose state the nodes have pruned. A transfer can still be asked for by its ID.

**Tried against it.** The client's tests. In a second reading, the first case failed with the fix taken out, and the second if an error counted as "not retired".
Without receipts, the client could not tell for the handover when its block's state was empty, or came from a node that had stopped before it. Nor could it when one node gave an older state for that hash,
beside two sound nodes, two pruned ones or one pruned one. A lone node that does so is believed, as in all else. An earlier payment was listed with one of three nodes pruned, and withheld by a lone pruned one.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
