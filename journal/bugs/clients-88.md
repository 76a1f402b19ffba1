Status: open
Test: go test ./internal/admin -count 1 -run '^TestAPauseIsMadeOnceThoughNeitherItsReceiptNorItsBlockIsShown$'

# A pause or a cancellation is made twice if the nodes show neither its receipt, nor its block, nor its event

**How it shows.** It is what the fix of [clients-66](clients-66.md) leaves. The only node gives receipts ten blocks late, and hangs when it is asked for a block's transactions. `pause` is made twice.
By reading, a late receipt is enough while most nodes are out of reach or differ, and for `cancel-all --watch`, which is there to cancel whatever comes. What a second call can do is in the table of clients-66.

**Cause.** These calls give the search of the blocks 1 s, and are then sent again.

**Fix, in part.** In the same second, the command asks for the contract's events since it sent the call. If the blocks cannot be read, and an event on the tip's branch has the hash of one of its transactions, it waits for the receipt.
Of three nodes or more, most must give that event. A missing one proves nothing, so the call is then sent again as before.

**Why it is open.** Nodes that withhold the event too give the same nonce, and no receipt, list or event, whether the call took that nonce or another transaction of the key did.
A `cancel-all` that finds only a nomination has no event. The state does not decide it either, so that was not built: a higher ID of the pause may be a monitor's, and the bridge may have been resumed since, which is when a second pause matters.
A command that waits in the first case also waits in the second, in which nothing has been paused. A late pause can cost money ([clients-67](clients-67.md)), and a second one cannot.

**Test.** That case with the event hidden, which is expected to fail. `TestAnUrgentCallIsFoundByItsEvent` has the part that is fixed, for `pause`, `cancel` and `cancel-all`. All three failed without the fix.
`TestWithoutReceiptsOrBlocksOnlyAnUrgentCallIsSentAgain` has the second case, in which the pause must not wait.

**Cost.** One request for logs to each node in each such search. Where the blocks fail at once and the logs hang, the call now takes the whole second.

**Tried against it.** Logs that hang, an event in a replaced block, and another transaction's: the pause was sent again within the same limit. One node of three that invents the event did not stop it.
A second reading ran `pause` on geth and on anvil, behind a proxy that withheld receipts and blocks' transactions. It was found by its event and made once, and was sent again where another transaction had its nonce, or anvil replaced its block.
"Done" came only with a receipt. That run is not among the tests, since a busy machine could miss the one second. The tests failed without the search, and without either check of the event.
By reading, a provider that refuses the range of blocks withholds the event too. A false "done" with another cause is [clients-97](clients-97.md).
