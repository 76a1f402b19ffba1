Status: fixed
Test: go test ./internal/monitor -count 1 -run '^TestTheLaterCallsOfAHandoverRaiseNoSuspicion$'

# The monitor suspected the later calls of a handover of being a drain

**How it showed.** In a second reading of [contracts-11](bug-contracts-11.md). Once the blocks were final, the old bridge's monitor raised `suspicious` for dollars that had gone
to the successor. It did not pause.

**Cause.** A transfer to the successor was allowed only in the transaction that logged `HandedOver`, which is the first.

**Fix.** Once the Vault is retired, the check of the token's logs allows every transfer to its successor, where the dollars still count as backing.

**Test.** A move in several calls, watched until it is final and again from an empty disk. It failed without the fix.

**Cost.** None.

**Tried against it.** The test also has a gift leave the retired Vault for a stranger, which must still raise the alert.
A second reading, of the code alone, found nothing: only transfers to the successor are passed over, and its balance is counted as backing.
