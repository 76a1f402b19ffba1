Status: fixed
Test: go test ./internal/services/api -count 1 -run '^(TestEveryAnswerNamesItsBlocksAndWaitsForNoOther|TestAReplicaThatIsBehindGivesOnlyFinalTransfersAndStatusPages)$'

# On a new ledger, a replica takes the second block for overdue, and answers 503 as it comes

**How it shows.** It breaks N8. In the story `peak` at 8511a00, a replica gave two 503s within 0.1 s of Ashgrove's block 2, which came on time. The signers had that block by then. No answer was wrong.

**Cause.** `History.BlockTime` is zero until there are two blocks after block 0. `mayBeCutOff` then takes the next for overdue after 4 s, and the replica is behind from when the signers name it until it has indexed it.

**Fix.** Before block 2, the pace is taken to be the longest, 12 s. A `BlockTime` of zero alone would not do, since a ledger with several blocks a second has that too.

**Test.** A ledger at block 1, which was the expected failure, and one at block 6. At both, a block that is 5 s late is still overdue.

**Cost.** A replica that is cut off before a fast ledger's second block notices it after 16 s, and not 4.

**Tried against it.** Only the test. The story `peak` was not played again.
A second reading saw the test fail without the fix, and tried block 3 as well. At block 2 the pace is the one gap so far, so a ledger whose first blocks come faster than its later ones can still be overdue once.

**Since then.** A replica is behind only while it catches up, or once its block is older than `max_head_age` ([api-answers.md](../api-answers.md)).
