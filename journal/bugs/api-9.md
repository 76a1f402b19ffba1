Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReceiverIsToldOfAReorgThatItsReplicaMissed$'

# A receiver was never told of a reorg

**How it showed.** A replica announced a delivery and a deposit, and was killed before it saved its place, or lost its disk. A
reorg undid both, and nothing voided them.

**Cause.** A reorg was noticed only from the saved cursor, and only by an index that had seen the old branch.

**Fix.** A webhook's sender no longer relies on knowing what the receiver holds. It posts `blocks` events, which list the ledger's
hashes at every height as it becomes final, and after a start those that are not final yet. That also voids what a replica said
before it went for good. A stream that resumes on a branch that the replica never saw goes back to what was final and gets a
`reorg`, where it used to get 410. Its cursor has a fingerprint of the final blocks, so a deeper reorg is still refused.

**Test.** Both cases fail without the `blocks` events, and so do the random histories.

**Cost.** A new type of event, and up to one more request for every eight blocks of each ledger, even to a receiver that has no
transfers.

**Tried against it.** Random histories of two replicas that are killed and wiped while Ashgrove changes branch and changes back
(`TestAReceiverOfTwoReplicasEndsWithTheTrueEvents`). A second reading played random histories with reorgs of both ledgers, lagging
nodes, late requests, old disks and a stream that is cut off. They showed [api-18](api-18.md) and [api-21](api-21.md).
