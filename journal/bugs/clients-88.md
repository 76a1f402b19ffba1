Status: open
Test: go test ./internal/admin -count 1 -run '^TestAPauseIsMadeOnceThoughItsReceiptIsWithheld$'

# A pause or a cancellation is made twice if the nodes withhold its receipt

**How it shows.** The only node gives receipts twenty blocks late. `pause` is made again after twelve. What a second call can do is in the table of [clients-66](clients-66.md).

**Cause.** A used nonce without a receipt looks the same whether the call took it or another transaction of the key did.

**What the command does.** If the ledger shows that the call is still needed, it is sent again at once. If the ledger is paused, or has nothing to cancel, the command waits twelve blocks for the receipt first.
It used to search the blocks and the logs instead, which also got through nodes that withheld only receipts, for however long ([admin-sending](../admin-sending.md)).

**Why it is open.** The state does not decide it: a node that lags can show an earlier command's pause at the same nonce, since when the bridge has been resumed.
A late pause can cost money ([clients-67](clients-67.md)), and a second one cannot. Only contracts that record each call's ID close it.

**Test.** It is expected to fail. `TestAnUrgentCallIsMadeOnceThoughItsReceiptIsLate` has a receipt that is ten blocks late, and `TestAnUrgentCallDoesNotWaitForTheReceiptOfARefusedOne` the call that is still needed.
