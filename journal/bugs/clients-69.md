Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestEveryAnswerComesAtOnceUnlessTheBlocksAreOld$'

# A signer that has yet to read a block counts as no further on than any

**How it shows.** It is a case of [clients-72](clients-72.md), and needs a ledger that stamps ahead and nodes that lag. In a second reading of [clients-73](clients-73.md), with the client's rule alone.
Three signers are at block 100, and block 95 rightly proves nothing. Then they give 0 for their head, and it does.
By reading, a signer gives 0 from its start until its node has answered, and one such signer is enough beside two that understate.

**Cause.** The client takes a head of 0 for a block's number. A question that is asked at that moment has done so since the heads were first compared.
Since clients-73, so does one that was already waiting. Neither is worse than before clients-72, when the stamp alone counted.

**Fix.** A signer that gives 0 vouches for no block, but counts as having answered. As no answer, it would leave fewer than three heads, and a new question would go by the stamp.
A signer that has halted is left as it was. It reads no heads until the repair, restarted or not, so it is one that lags, and stays under clients-72.

**Test.** That case, for a question that was waiting and for a new one, which must be answered once the signers have heads again. It fails without the fix. `TestOnlyAHaltedSignerCountsWithoutAHead` has the halt.

**Cost.** While three signers answer and fewer than three have a head, an answer that is not final waits, and for up to about 10 s after they have one.
By reading, a signer that starts reads no head of either ledger until its nodes of both have answered.

**Tried against it.** The client's tests. In a second reading, the test failed with the fix taken out, and with a head of 0 taken for no answer. By reading, the fix can only make a block count later than before.
That reading found that the wait has no limit, and holds up a payment's stage too ([clients-79](clients-79.md)). The test of clients-72 had used 0 for signers that understate, and so no longer tried any. They now give 2.
The lab's lying signers give 0 too, so they now count as overstating. No real signer was restarted.

**Seen from outside.** At 8511a00, the judge called N8 broken by five slow statuses. Each was waiting when signers restarted with new keys, and fewer than three were up. Both ledgers made a block about every second.

- In `theft`, signers 1 to 3 started 2.7 to 2.9 s after three questions, and two of them were seen to give a head of 0. All three had heads by 4.5 s. The answers came at 14.0 to 14.8 s. A fourth, asked with them, came at 4.8 s.
- In `debts`, signer 3 started 1.7 and 1.1 s after two questions, while signers 4 and 5 were down. They took 9.1 and 10.4 s, and by then their transfers were final. That story records no signer's pages.

The times fit this cost, but the heads that each command heard are not recorded. The stories restart those signers through `reconfigure`, which records no fault, so the judge knew of no cause.
With the restarts added to a copy of each record, its unchanged rule excused all five, and the slowest other answer took 2.7 s. That rule excuses a wait of any length that meets such a fault.
The 10 s did break N8, and are now about one ([outside-26](outside-26.md)). The stories record those restarts, and the rule is narrower ([checks-2](checks-2.md)).

**Since then** the Go client has lost its wait for a new block and for the signers' clocks and heads, and names the blocks of each answer ([why](../status-without-an-index.md#answering-at-once)). The test named above now holds the outcome.
