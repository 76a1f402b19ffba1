Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# A proxy's own web page could confirm a slow clock

**How it showed.** In a second reading of [clients-41](clients-41.md). A proxy that shared the clock answered every request with a web page and a 200, as a page for logging in does. It counted as three signers.

**Cause.** Any 200 with a date counted.

**Fix.** A reply in HTML does not.

**Test.** That case, which failed without the fix. A proxy that redirects to its page was already no witness.

**Cost.** None.

**Tried against it.** By reading, a proxy on the same machine that invents another kind of reply, or rewrites a date, still passes. Signers do not sign the time.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
