Status: fixed
Test: go test ./internal/engine/following ./internal/services/api -count 1 -run '^(TestAShorterBranchDoesNotPutMintedMoneyBackInTheVault|TestAShorterBranchHoldsNoMintedDeposit)$'

# While both ends were paused, a shorter branch still made a minted deposit `held`

**Found by** an independent test of the fix of [record-1](record-1.md), with six blocks replaced by one.

**Cause.** A pause of both ends was taken to rule out lag. It stops new entries, but not confirmations.

**Fix.** In the API and the client, the pause decides only where the lane's entries differ.

**Test.** Both fail without the fix. The original case, on the real programs, passes with it.

**Cost.** A true entry that stolen keys delivered early cannot be told of until it is confirmed, also in a pause.
