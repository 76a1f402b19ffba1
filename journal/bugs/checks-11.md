Status: fixed
Test: make sdk && go test -C lab ./e2e -count 1 -run '^TestTheSDKGetsPastWhateverBlocksItsKey$/^cancelled_payment$' && go test ./internal/chain/txmgr -count 1 -run '^TestARunNeverSendsTheCallOfAnEarlierRun$'

# A replaced payment was offered to an empty mempool if two nodes gave no nonce

**How it showed.** In a further reading of [sdk-43](sdk-43.md), with its three stub nodes. None shows its mempool, and all still give a payment by its hash that a wallet has replaced. One holds the replacement, and
another's mempool is empty. If both failed to give the pending nonce, the empty one was offered the payment. So it was if only the first was asked in vain, and hung for five seconds.
The fee was not raised, but a block could have included the payment in the replacement's place. Nothing would be paid twice. The Go client did the same ([clients-58](clients-58.md)).

**Cause.** Only the count tells the two nodes apart, and only an offer shows the replacement. A node whose count hung was not taken for one that gave none.

**Fix.** In both clients, if two or more nodes give no count, they are asked for the payment by its hash. If any answers, the payment is offered no further until the next attempt.
If none does, they are down, and keep nothing stuck. A node that hangs now counts as one that gave no count.

**Test.** The first case, in both clients. Each failed before the fix. `remembered_beside_dead_nodes` and its twin in Go require the fee to be raised beside two dead nodes. No saved test has the count that hangs.

**Cost.** Such a payment stays stuck while two nodes give no count and one of them is up. A node that hangs costs five more seconds, and two cost ten.

**Tried against it.** By its author. By reading, the limit of [clients-57](clients-57.md) stands: a replacement is not seen while its node is down, or refuses the offer for its rate limit too.
A second reading saw the Go test fail without the fix, and found [sdk-67](sdk-67.md). A third saw the SDK's test fail without it too. Only the client calls the function that changed in `internal/chain/ethrpc`, so no other code is affected.

**Since then.** The SDK reads no mempool and never offers an earlier run's transaction ([sdk-69](sdk-69.md)), so the code that had this fault is gone.
