Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# An answer waits 10 s after restarted signers are back

**How it showed.** It broke N8 in `theft` and `debts` at 8511a00, and in `debts` at a541f0c. There, with two signers down, a third restarted and was signing 0.9 s later. Two statuses came 8.0 s after that, and took 11.8 and 13.5 s.
It had been put down to a restart that the story did not record ([checks-2](checks-2.md)), and listed as a cost of [clients-69](clients-69.md). But client.md names no such wait once three signers have heads.

**Cause.** The client heard the signer before it had read a block. No block can reach such a reading, and it kept it for 10 s like any other.

**Fix.** If a reading is complete and fewer than three signers had a head, the client asks again after 1 s. What a reading proves is unchanged.

**Test.** That case in simulated time, which took 10.2 s without the fix. A signer that comes back ahead of the nodes must still hold up the answer, and one that overstates must not be asked more often.

**Cost.** A question that is held up in this way asks the signers every second, as it does while fewer than three answer.

**Tried against it.** By its author: the client's tests, and the new one 20 times with the race detector on crowded cores. A reading is replaced early only once every signer has answered or timed out, so a slow one is still heard.
By reading, the wait is still 10 s if the third head is a liar's that overstates, and up to 3 s if another signer hangs.
A second reading saw the test fail without the fix, and found no fault by reading. A question keeps its first reading, a later one counts only if three heads are reached, and the early asking stops once three signers have heads.
Afterwards, `debts` and `theft` kept N8 under the narrower rule of checks-2. The statuses that met the restarts came at most 1.6 s after the signers were back.

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
