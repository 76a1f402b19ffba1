Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A signer without a head holds up an answer for longer than one that is down

**How it shows.** In a second reading of [clients-69](clients-69.md), whose fix caused it, with the client's rule alone. Two signers are down, and a third has restarted and cannot reach its nodes.
A status that is not final then gets neither an answer nor an error in ten minutes, and nor does the stage of a payment that rests on both ledgers.
With that signer down too, the status ends in "cannot tell", and the payment has its stage, as client.md says.
By reading, the call lasts until its timeout, and its error then blames the client's own nodes. Balances, quotes and refusals wait likewise.
No answer is wrong. If all five signers are listed, it takes three that are not signing, so the bridge has stalled too.

**Cause.** That signer gives the time, so the question counts as witnessed. The wait for three heads has no limit of its own, and a payment's block spares it only on the source.

**Fix.** Once a question has been held up for 30 s by readings with fewer than three heads, it ends in "cannot tell", and names the signers.
A payment's stage ends so too, and is not given as it is when the signer is down. That would take the stamp for proof again, as before clients-69.

**Test.** Both cases, in simulated time, which were expected failures.

**Cost.** A question that would have been answered after more than 30 s without three heads now has to be asked again.

**Tried against it.** The client's tests. By reading, it only adds an error, and accepts no block sooner. No real signer was restarted.
A second reading found that the limit did not work as the client calls the rule ([clients-89](clients-89.md)).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
