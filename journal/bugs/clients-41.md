Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# A proxy could confirm a slow clock in the signers' place

**How it showed.** In a second reading of [clients-24](clients-24.md). With the feeds behind a proxy that shared the slow clock, its three 502s counted as three signers that confirmed the time. So did pages from a cache, with their old dates.
By reading, that let lagging nodes deny a transfer, and a cached page could confirm an idle ledger's old head ([clients-28](clients-28.md)).

**Cause.** Any reply with a date counted, and every request had the same URL.

**Fix.** Only a 200 counts. Each request for the time or the head has a URL of its own.

**Test.** A proxy that fails, and one that caches. Both passed for the signers without the fix. The head is no longer asked for.

**Cost.** A signer that is down no longer gives the time through its own proxy.

**Tried against it.** By its author, by reading: a feed answers 200 in every state. A proxy on the same machine that rewrites the date of a true page still hides a slow clock, as does a cache that ignores the query.

A second reading saw the test fail with either half of the fix undone.
Another ran a proxy that redirects, and one that answers with its own page, which found [clients-49](clients-49.md).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
