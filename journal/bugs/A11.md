Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAnEventThatReplacesAVoidOneHasAnotherID$'

# An event that replaced a void one had its ID (also F5)

**How it showed.** After a reorg, a transaction that returned at its old height gave `sent`, `delivered` and `final` events with
the IDs of the void ones. A receiver that dropped repeats lost 31,731 in one run at peak.

**Cause.** The ID covered the block's number and not its hash.

**Fix.** The index keeps the hash of every block that has facts, and the ID covers it. The event also shows it, as `block_hash`.

**Test.** One case for each type of event. All three fail with the hash taken out of the ID.

**Cost.** A row for each block with facts, and a new field.

**Tried against it.** Random histories of two replicas that are killed and wiped while Ashgrove changes branch and changes back
(`TestAReceiverOfTwoReplicasEndsWithTheTrueEvents`). A second reading played random histories with reorgs of both ledgers, lagging
nodes, late requests, old disks and a stream that is cut off, and every ID matched a rebuild's.
