Status: open
Test: go test ./internal/api -count 1 -run '^TestALedgersSecondBlockIsNotOverdueOnTime$'

# On a new ledger, a replica takes the second block for overdue, and answers 503 as it comes

**How it shows.** It breaks N8. In the story `peak` at 8511a00, a replica gave two 503s within 0.1 s of Ashgrove's block 2, which came on time. The signers had that block by then. No answer was wrong.

**Cause.** `History.BlockTime` is zero until there are two blocks after block 0. `mayBeCutOff` then takes the next for overdue after 4 s, and the replica is behind from when the signers name it until it has indexed it.

**Not fixed.** Left to try: take an unknown pace for the longest, 12 s.

**Test.** A ledger at block 1, as an expected failure. The same steps at block 6 find nothing wrong.
