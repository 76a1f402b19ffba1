Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# The limit on the wait for signers' heads began again with each look

**How it showed.** In a second reading of [clients-79](clients-79.md), with the client's rule alone, called as a status, a balance, a quote and a wait call it. The question still waited after ten minutes.

**Cause.** Those begin each look with a call that names no ledger. It counted as having reached the signers, and cleared the 30 s. The test of clients-79 left that call out.

**Fix.** Such a call leaves the time alone.

**Test.** That of clients-79, which now makes the call. Both cases failed without the fix.

**Cost.** None beyond that of clients-79.

**Tried against it.** The client's tests. By reading, it accepts no block sooner.
In a second reading, both cases failed with the fix taken out. Reading the other callers found nothing new.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
