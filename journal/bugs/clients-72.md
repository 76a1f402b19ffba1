Status: withdrawn
Test: go test ./internal/engine/sending -count 1 -run '^TestALagThatTheClockHidesMakesNoAnswerFalse$'

# A ledger that stamps its blocks ahead hides as much lag

**How it shows.** It breaks K15. In a second reading of [outside-19](outside-19.md), with the client's rule alone. Brindle stamps each block 2 s ahead, and the nodes get it 2.7 s late.
A block from before a transfer then proves it absent. By reading, the SDK's balances and refusals, the audit and the admin have the same limit. An API replica's denial already waits for the signers' heights, as it last heard them.

**Cause.** Only its stamp shows that a block was made after the question. In their headers, these nodes look like current nodes of a ledger whose clock is right.

**What was tried.** The client asked each signer for its head, and accepted no block until three were no further on. That stayed open where the signers lagged as the nodes did. It caused
[clients-68](clients-68.md), [clients-69](clients-69.md), [clients-73](clients-73.md), [clients-79](clients-79.md) and [clients-89](clients-89.md), and let one signer withhold an answer.

**No witness can close it.** Take a ledger that stamps truly, with current nodes. Then take the same ledger made 2 s earlier, with the same stamps, and with every node's copy 2 s late, the signers' too.
The client reads the same bytes at the same times, and only in the second is there a block that it has not seen. A margin would delay every answer, and only move the limit.

**Withdrawn,** with [clients-24](clients-24.md). An answer is true of the blocks that it names, and no longer claims that they were made after the question. A stamp now matters only to `max_head_age`.

**Test.** The case with a lag of 3 s that the stamps hide.
