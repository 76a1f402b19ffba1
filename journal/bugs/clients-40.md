Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A late refusal did not wait for signers that were back

**How it showed.** In a second reading of [clients-24](clients-24.md). The signers were out of reach as a payment began. When it was refused a minute later, the client said at once that it could not reach them,
although they were up. The command would exit 1 and not 2, and an order that a new block had let through was not tried again.

**Cause.** The 10 s that the signers have were counted from the question, and nobody had asked them since.

**Fix.** They are counted from when the answer first needs the signers.

**Test.** That order of events, with the signers back and still away. The first failed without the fix.

**Cost.** Without signers, such a refusal takes 10 s to become "cannot tell".

**Tried against it.** By its author, with real processes: with dead or hanging feeds, a balance, a quote, a denial and a refusal each gave up after 11 or 12 s.

A second reading saw the test fail without the fix, and by reading found no answer that it lets through unconfirmed.
Another changed the clock between two questions, and found [clients-46](clients-46.md).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
