Status: not a bug
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestAReplicaThatIsBehindGivesOnlyFinalTransfersAndStatusPages)$'

# At peak a replica is briefly behind with no fault

**How it showed.** While [api-22](api-22.md) was being tried, 6 of 1,166 answers at peak were a 503 or `behind`. In two more minutes of `peak`, on eight cores of a
crowded machine, 31 of 1,197 status answers were `behind`.

**Cause.** Each of the 31 came 3 to 4 s after the stamp of an Ashgrove block that the index did not have yet, for at most 0.8 s. In 29 a node had that block, and in two
the signers' feeds did not bear out that there was none. The replica counts its 2 s from the last moment at which it was seen to be current, which is up to
0.75 s before the block is announced. So it says `behind` early rather than late, and each such answer did lack a block. By reading, a lookup could also get a 503 when its
transaction's block arrived in the middle, which was a bug: [outside-6](outside-6.md).

**Cost.** At peak, streams end and denials are a 503 for a fraction of a second around a full Ashgrove block. Clients try the other replica, or try again.

**Tried against it.** A second reading agrees, by reading alone: each such answer says "cannot tell" of a block that it did lack, and the manual says when `behind` must be set, not that
it is clear otherwise.

**Since then.** A replica is behind only while it catches up, or once its block is older than `max_head_age` ([api-answers.md](../api-answers.md)).
