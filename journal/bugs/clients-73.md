Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A question keeps to signers' heads that no block will reach

**How it showed.** In a second reading of [clients-72](clients-72.md), whose fix caused it. One signer overstates its head while two are down, and one of those comes back.
No block then proved anything to that question, so by reading `status --wait` never ended. After a reorg to a shorter branch, none did below the old height, though all five signers had followed.

**Cause.** A question kept the first heads that it heard, and never asked again.

**Fix.** A question that the heads hold up asks again after 10 s. A block then counts if three signers were no further on at either reading. Both came after the question, and the later one allows nothing if fewer than three answer.

**Test.** Both cases, which failed without the fix. A block below the new heads must still prove nothing.

**Cost.** Such an answer waits about 10 s, and meanwhile the signers are asked every 10 s.

**Tried against it.** The test passed 40 runs with the race detector on two crowded cores.
In a second reading, both cases failed with the fix taken out. By reading, the later heads are always from after the question, and two readings' signers are never added together.
It found that a question does not keep to the later reading ([clients-68](clients-68.md)), and that signers which restart can free one ([clients-69](clients-69.md)).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
