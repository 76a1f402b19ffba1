Status: open
Test: go test ./client -count 1 -run '^TestOneLiarOfThreeCannotShowADepositAsOnItsWay$'

# One node of three can mislead the client about what has not ended

**How it showed.** One node invented a block with a deposit, and the client said `signing`. By reading, it can also misstate a balance, a quote or an
audit, and have `Send` or `Pay` take a reference for used.

**Cause.** Only a delivery or an end is traced again by a vote of the nodes ([rpc-3](bug-rpc-3.md)).

**Why it is open.** The same vote on every read would fix it, but would fail a quote or a payment whenever most nodes lag. That was not tried.

**Test.** It shows the deposit, and is expected to fail.

**Tried against it.** A second reading had the first node name a false block in a receipt. The client could not tell, for all of a wait of 30 s.
