Status: fixed
Test: go test ./internal/services/monitor -count 1 -run '^TestATakeoverInSeveralTransactionsIsWatched$'

# The monitor suspected the later calls of a handover of being a drain

**How it showed.** In a second reading of [contracts-11](contracts-11.md). Once the blocks were final, the old bridge's monitor raised `suspicious` for dollars that had gone
to the successor. It did not pause.

**Cause.** A transfer to the successor was allowed only in the transaction that logged `HandedOver`, which is the first.

**Fix.** Once the Vault is retired, the check of the token's logs allows every transfer to its successor, where the dollars still count as backing.

**Test.** A move in several calls, watched until it is final and again from an empty disk. It failed without the fix.

**Cost.** None.

**Tried against it.** The test also has a gift leave the retired Vault for a stranger, which must still raise the alert.
A second reading, of the code alone, found nothing: only transfers to the successor are passed over, and its balance is counted as backing.
A further one ran 60 random moves with gifts, reorgs, lag and wiped monitors. No honest one raised an alert, and each loss was noticed, but for one kind: a sum taken from the waiting successor, and
given to the retired Vault in the same block. The backing never falls then, and no monitor reads a waiting Vault's token logs.
That is fixed as [monitor-50](monitor-50.md).
