Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^(TestALagThatTheClockHidesMakesNoAnswerFalse|TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld)$'

# After its machine was suspended, the client went by its old check of the time

**How it showed.** In a second reading of [clients-40](clients-40.md). The clock became a minute slow just after the signers had confirmed it, as when a machine is suspended with its nodes. A block from 59 s before the next question proved an absence.

**Cause.** A comparison with the signers' clocks counted for the questions of the next 10 s.

**Fix.** It counts only for questions from before it began. The question's time is worked out from it by the monotonic clock, so that setting the clock in between does no harm (by reading).

**Test.** That case, which failed without the fix.

**Cost.** A busy client asks each signer up to five times a second, and not once in 10 s. A command that denies a transfer asks twice.

**Tried against it.** The client's other tests, and the end-to-end ones.
In a second reading the test failed once a comparison counted for 10 s again. In 24 more cases the clock became slow during a comparison or just after it, with signers that took up to 1.9 s, or were gone from then on. No old block proved an absence.
Setting the wall clock is still covered by reading alone. The API lacked that part ([api-106](api-106.md)).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
