Status: fixed
Test: scripts/forge test --match-test 'testAnExpiredDepositSpendsOnlyTheBurstCap|testUsingUpTheCapsCostsAFeeForEveryTransfer'

# False sentences in the documents

**How it showed.** A reading of the documents against the code found these.

| The sentence | What was done |
| --- | --- |
| SECURITY.md: the API server cannot affect a transfer | Fixed in the web app, and the trust that is left is stated ([clients-3](clients-3.md)) |
| README: past the assumptions of P1 to P3, no more is lost than the caps allow | Corrected: no cap bounds a dollar that takes from the Vault |
| `IInbox`: every entry spends the caps | Corrected: a void entry spends neither, and an expired deposit only the burst cap |
| `IVault` and client.md: a deposit is refunded at the end of its lifetime | Corrected: it is no longer minted, and its refund waits for room under the Vault's caps |
| SECURITY.md: nothing is lost in a reorg to a shorter branch | Corrected: depth counts from the greatest height that the ledger has reached |
| The `SignerHalted` runbook: compare the hash of the block in its log | See [signer-10](signer-10.md) |
| ledgers.md: a node shows part of a new branch for some milliseconds | Calls for the head or a block now wait for the whole branch, and the manual names no time for other reads |

The wrong answers that were noted beside them are [A9](A9.md), [A13](A13.md) and [judge](judge.md).

**Cause.** Each sentence claimed more than the code ever did.

**Fix.** Apart from the first and the last row, these are corrections of the text, and not fixes of the system.

**Test.** No test reads the documents. These two pin what the caps are charged for an expired deposit, and that round trips can use them up.

**Cost.** None.

**Tried against it.** A second reading found each corrected sentence in its file, and compared those about the caps and the lifetime with the contracts. It corrected one more: the README said that
the bridge stops after a theft, which needs a monitor.
