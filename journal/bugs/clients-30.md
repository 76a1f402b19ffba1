Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A lying signer's clock, heard once, held a wait for good

**How it showed.** In a second reading of [clients-24](clients-24.md), whose fix caused it. If fewer than three honest signers answered in the first 2 s of a wait, a liar's absurd time was taken.
That wait then reported nothing that was not final, nor a dropped transaction, although the signers were back.

**Cause.** The signers were asked once for each question.

**Fix.** While they put this clock over 2 s slow, they are asked again every 10 s.

**Test.** Without the fix, it still waited for a block 1,000 hours ahead.

**Cost.** Those requests.

**Tried against it.** By reading: while fewer than three honest signers answer, a liar can still withhold what is not final, which is the cost that clients-24 records.
A second reading, of the code alone, found nothing more. `audit` and `admin` ask once, so there a liar's time ends in an error or a bounded wait, and the command can be run again.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
