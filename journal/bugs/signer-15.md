Status: fixed
Test: go test ./internal/services/signer -count 1 -run '^TestAHeightThatWaitedIsSignedOnlyIfTheRecordCoversIt$'

# A signer that waited for Brindle could sign more than its record covered

**How it showed.** `trestle-lab sim --seed 83021045`: a signer whose node garbles replies published a checkpoint with 4 entries in lane 0, while its disk had 3.

**Cause.** The record is made from the head's checkpoint. Since the fix of [monitor-5](monitor-5.md), a signer that waits for Brindle signs an earlier height
instead, and took that height's checkpoint to be within the head's. It comes from other replies, so this holds only if the node's replies agree. In the seed, the head
was 42, and the checkpoint of height 41 had a false count. It also served as the bound for the other heights and for the lane checkpoints.

**Fix.** A height's checkpoint is signed, or held back for later, only if no lane of it is longer than the record's.

**Test.** One case for a height in the window, and one for a height that was held back. Before the fix, both signed 1,002 entries with 3 on the disk.
Both also require that the true heights after the false one are signed while the head still waits.

**Cost.** None with a sound node. While the newest height that Brindle allows has a false count, the signer signs nothing new.

**Tried against it.** The seed passes, and so do seeds 1 to 500. The comparison is of counts: a node that lies within them can still get its own signer to sign
a false hash, as it can at the head. The quorum is what protects against that.
A second reading, of the change alone, found nothing.

It was later attacked by running. A throwaway test played 1,500 random histories against one signer, with 2 to 40 confirmations in lane 0, Brindle up to 100 s behind, shorter branches,
restarts, a full disk and failing requests. In a third, the node garbled counts and hashes, and in another third, some reorgs were too deep. None of 88,723 signatures was beyond the disk's counts.
With a truthful node, none was early or of two histories. With the fix taken out, 2 of 150 histories signed beyond the record. A test aimed at the hashes found [signer-17](signer-17.md).
