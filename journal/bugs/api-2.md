Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestAReplicaThatComesBackVoidsNothingTrue$'

# A replica that came back made a receiver void final events

**How it showed.** A replica that was down through a reorg announced it 20 blocks late. The receiver voided all that the other
replica had sent since, and dropped the replacements as repeats.

**Cause.** A `reorg` voided by height, and nothing orders the requests of two replicas.

**Fix.** A `reorg` now names a range of heights and lists the hashes that the ledger has there. Only events of other blocks are
void, so a late or repeated one is harmless. A webhook reads its events again for each attempt, and sends nothing of a ledger on
which the replica is behind. Listing the *replaced* hashes would not do: a wiped replica does not know them, and a block can come
back.

**Test.** Both cases. The receiver keeps to the new rules of docs/api.md, and also fails if a `final` is ever void. It fails when
a `reorg` is made to void everything up to the tip.

**Cost.** Receivers must change: see the three rules in docs/api.md. Cursors have a new form. A retry may have another body and
`Webhook-Id`. Events of a ledger that has stopped wait until it goes on.

**Tried against it.** Random histories of two replicas that are killed and wiped while Ashgrove changes branch and changes back
(`TestAReceiverOfTwoReplicasEndsWithTheTrueEvents`). A second reading played random histories with reorgs of both ledgers, lagging
nodes, late requests, old disks and a stream that is cut off. They showed [api-19](api-19.md).
