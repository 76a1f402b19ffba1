Status: fixed
Test: go test ./internal/engine/sending -count 1 -run '^TestOneNodeOfTwoIsNotBelievedAgainstTheOther$'

# One of two nodes was believed alone, while a slow one differed

**How it showed.** In a second reading. Of two listed nodes, one had invented a mint, and failed to give its head every other time. The other took 2.5 s. The client called the deposit minted and final.
The manual says that one of two is believed only while the other is out of reach, and that a node has 4 s.

**Cause.** When the nodes agree on nothing, the client asks each again, and gave them only 2 s. The slow node then counted as out of reach.

**Fix.** That second request has 4 s too.

**Test.** That case, with the honest node 1 s, 2.5 s and 3.9 s away. Without the fix it failed at 2.5 s.

**Cost.** While one of two nodes hangs, or most of three, each look at the ledger takes 2 s longer.

**Tried against it.** A liar is still believed about a final transfer while the other of two is down, as the manual says. List three.
A second reading undid the fix, and the test failed. With real processes and one of two nodes hanging, a final status took 8 s, and a balance could not tell after 8 s.
