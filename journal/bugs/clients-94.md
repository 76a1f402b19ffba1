Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsMadeOnceThoughTheReplyToItsBumpIsLost$'

# An admin's call was made twice if the reply to its fee bump was lost

**How it showed.** In a second reading of [clients-90](clients-90.md), whose fix did not cause it. The node lost the first transaction of `refuse`. It took the second, but the reply did not arrive.
The call was sent with the next nonce, and carried out twice. What a second call can do is in the table of [clients-66](clients-66.md).

**Cause.** A transaction was remembered only if it was accepted, or refused for a used nonce. So neither the receipts nor the blocks were searched for this one.

**Fix.** From a call's second transaction on, one is also remembered if no node has refused it. An error on the first ends the command, as before.

**Test.** That case, which failed without the fix.

**Cost.** One more request for a receipt in each look, for each send that got no answer.

**Tried against it.** The admin's tests. A second reading saw the test fail on the code before. A transaction was still forgotten if one node took it without a reply, and the others refused it ([clients-95](clients-95.md)).
That fix passes this test by itself. This one also needs no blocks.
