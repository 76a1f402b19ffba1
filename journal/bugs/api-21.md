Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestAStreamThatIsCutOffAfterAReorgIsToldOfTheNext|TestAStreamIsToldOfAReorgHoweverManyBlocksAreOpen)$'

# A stream left false events standing

**How it showed.** (a) A branch came back, and its `reorg` made void events stand again. The branch was replaced once more before
the stream had read that far, and nothing voided them. Four of 200 random histories did that. (b) Under a finality tag, with over
512 open blocks, a `reorg` did not reach the replaced ones.

**Cause.** (a) The cursor went back to the fork, and forgot what had been listed. (b) A list is cut at 512 hashes, and only one was
sent.

**Fix.** (a) The cursor keeps the last height listed, and a fingerprint of the facts up to it. (b) A reorg takes as many events as
it needs.

**Test.** (a) fails when the cursor forgets that height, and (b) failed before the fix.

**Cost.** Cursors have two more parts.

**Tried against it.** `TestReceiversEndWithTheTrueEventsWhateverLagsOrIsLate` played 300 histories, with those four.
A second reading only read it: a cursor that moves to a replica which has not reached that height gets a `reorg`, and its events again.
A third played 200 new histories in which the stream moves between the replicas at every step, and is cut off after one to four messages. No event was missed or left standing falsely. One history got a false 410: [api-44](api-44.md).
