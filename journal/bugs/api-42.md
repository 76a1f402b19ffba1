Status: fixed
Test: go test ./internal/services/api/index -count 1 -run '^TestOneLiarOfThreeCannotHoldTheIndexAtABlockFullOfPaidDebts$'

# One lying node of three could hold the index at a block full of paid debts

**How it showed.** In a further reading of [recovery-23](recovery-23.md). A block paid more debts than a reply holds, and the first node announced an invented block. In twenty tries the index did not get past it.

**Cause.** To page the payments, the indexer took the head, and the number of a block by its hash, from one node. The others had no state at that head.

**Fix.** It uses the head that was voted on, and the number that it already has.

**Test.** That case. It failed without the fix.

**Cost.** None.

**Tried against it.** By reading, the indexer makes no other request that one node decides.
A second reading saw its test fail with the head taken from one node again.
