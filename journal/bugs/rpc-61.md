Status: fixed
Test: go test ./internal/engine/following -count 1 -run '^TestEachDebtShowsWhatWasPaidAndStruckAndByWhichTransaction$'

# The client denied the payment of an inherited debt

**How it showed.** In a second reading of [rpc-59](rpc-59.md), whose fix did not cause it, with no fault. A successor pays a payout that the retired Vault parked. By the payout's ID, the retired bridge's client names that payment.
By the payment's hash, it gave `ErrUnknown`: the transaction "neither sent nor delivered a transfer". The successor's client said that the node lacks a log, which no node has.

**Cause.** A status reads only its own contract's events in a receipt, and looks for the parked payouts only in its own Vault.

**Fix.** Both clients return `ErrCannotTell`, and say to ask the retired bridge for the payout, by its ID or its burn. The retired one does so in place of a denial if a later Vault logged a payment in the receipt,
or if the receipt could not be read whole. The successor's does so if it has a predecessor and its own parked payouts do not add up to the payment. It still names a missing log as the other possible cause.

**Test.** That payment through both clients, with receipts and without. All four cases failed without the fix. The first Vault's own payment is still followed, and a Vault still denies an unrelated transaction and a predecessor's payment.

**Cost.** By reading, the retired bridge also cannot tell for a later Vault's payment of a debt of its own, and `Wait` retries these errors until its deadline. Its denial of a transaction in a block takes one more call for each Vault, and one besides.

**Tried against it.** The client's tests. A second reading saw the four cases fail without the fix, and found nothing that it made worse beyond that cost. On the contracts in memory:

- Both clients could not tell for a payment that a reorg had moved, or for one to a creditor who had payouts parked in both Vaults.
- For a part payment, which ends no payout, the retired bridge's client could not tell. The successor's client and the retired bridge's API denied it.
- The retired bridge's API listed the payouts by the payment's hash, also after two handovers. The successor's API denied it ([rpc-63](rpc-63.md)).
- A transaction in which both Vaults pay was listed in part ([rpc-62](rpc-62.md)).

Lying and pruned nodes were not tried.

**Since then.** The contracts record this, and [the client reads it from their state](../client-by-state.md). The code and the test described above are gone, and the `Test:` line names the test that replaces it.
