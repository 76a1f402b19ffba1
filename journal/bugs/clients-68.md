Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A busy client's question chases the signers' latest heads

**How it shows.** In a second reading of [clients-73](clients-73.md), whose fix leaves it and did not cause it. No block reaches the heads that a question first heard, as when one signer overstates while two are down.
Other questions of the same client keep asking the signers, and the nodes are a block behind the latest reading. The later questions are answered, and the first is not. It only delays.

**Cause.** A question keeps to its first reading, but compares with whichever later one is the newest. It keeps that only once a block has reached it.

**Fix.** A question that is held up also keeps a later reading that no block has reached yet, at most one in 10 s. Each came after the question, and needs three signers of its own.

**Test.** That case, which was an expected failure.

**Cost.** None.

**Tried against it.** The tests of clients-69, clients-72 and clients-73, in which a block below the signers' heads must still prove nothing.
In a second reading the test failed with the fix taken out. By reading, each kept reading is from after the question and needs three signers, so no older block is accepted. Nothing was found.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
