Status: open
Test: go test ./internal/admin -count 1 -run '^TestAPauseIsMadeOnceThoughNeitherItsReceiptNorItsBlockIsShown$'

# A pause or a cancellation is made twice if the nodes show neither its receipt nor its block

**How it shows.** It is what the fix of [clients-66](bug-clients-66.md) leaves. The only node gives receipts ten blocks late, and hangs when it is asked for a block's transactions. `pause` is made twice.
By reading, a late receipt is enough while most nodes are out of reach or differ, and for `cancel-all --watch`, which is there to cancel whatever comes. What a second call can do is in the table of clients-66.

**Cause.** These calls give the search of the blocks 1 s, and are then sent again.

**Why it is open.** Such nodes give the same nonce, and no receipt and no list, whether the call took that nonce or another transaction of the key did. The state does not decide it either: a bridge that runs may have been paused and resumed since.
A command that waits in the first case also waits in the second, in which nothing has been paused. A late pause can cost money ([clients-67](bug-clients-67.md)), and a second one cannot.

**Test.** It is expected to fail. `TestWithoutReceiptsOrBlocksOnlyAnUrgentCallIsSentAgain` has the second case, in which the pause must not wait.
