Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestNoSecondHashIsSignedForARecordedCount$'

# A signer could sign a second hash for the very count that its record had

**How it showed.** In an attack on the fix of [signer-15](signer-15.md). A node gave a false hash with the true count for one block, and the truth for the newer ones.
The signer served two checkpoints with one entry in lane 0 and different hashes, and went on `signing`. It takes a node that gives false state, and makes one false signature of the three that are needed.

**Cause.** The record was compared with the newest state that had its count, and not with the checkpoint that was about to be signed. Earlier heights were compared by count alone.

**Fix.** No checkpoint is signed that has a lane as long as the record's with another hash. If it is the head's, the node contradicts the record, and the signer halts. An earlier height's is skipped.

**Test.** At the head, at an earlier height, and at a height that waits for Brindle. Before the fix, each signed both hashes.

**Cost.** None with a sound node. One false reply now halts a signer where it used to get a false signature.

**Tried against it.** The simulation's garbling nodes. The record has one hash for each lane, so a false hash for any other count still cannot be told.
SECURITY.md counts a signer whose node lies as dishonest.
A second reading saw its test fail with the fix undone, and by reading found no halt beside a sound node.
