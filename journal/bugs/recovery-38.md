Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneIndexCarriesOnAcrossMoves$'

# The API sent a creditor to a successor that did not yet owe it anything

**How it showed.** In a second reading of [contracts-11](contracts-11.md). From the first call of a handover in several, a transfer's explanation said that its debt had passed
to the successor. The successor takes the debts over with the last call.

**Cause.** A retired Vault was taken to have finished its handover.

**Fix.** Until the successor has opened, the explanation says that the debt will pass to it.

**Test.** It asks a running replica and a new one after each call, and indexes the successor too. It failed without the fix.

**Cost.** None.

**Tried against it.** The tests of internal/services/api.
A second reading, of the change alone, found nothing. A further one had a reorg undo the opening, which is told rightly, and moved a second time, which found [recovery-56](recovery-56.md).

**Since the permanent contracts.** Debts stay in the Escrow, and one index follows every end ([the index on those contracts](../index-by-ranges.md)).
