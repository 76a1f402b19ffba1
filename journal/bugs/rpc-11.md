Status: fixed
Test: go test ./internal/engine/sending ./internal/tools/admin -count 1 -run '^TestOneNodeOfTwo(IsNotBelieved|CannotConfirmAPause)AgainstTheOther$'

# Of two nodes that differed, the one that claimed more blocks was believed

**How it showed.** In a second reading of [rpc-5](rpc-5.md). One of two listed nodes invented a branch with a mint, while the other showed the true one.
After 5 s the client said `minted` and final. `admin pause` said "done" in the same way. So a second node was a second chance to be lied to.

**Cause.** The rule that lets one of two nodes stand in for the other ([clients-14](clients-14.md)) also applied when both answered.

**Fix.** While two nodes are on different branches, either is good only for sending. While one is out of reach, the other is the only node that the
client has, and is trusted about what is final as a single listed node is. It takes three to outvote a liar.

**Test.** Both failed without the fix.

**Cost.** While one of two nodes is stuck on a branch that was replaced, not even a final transfer has a status.

**Tried against it.** The tests of `lab/e2e` that lose, cut off or delay one of two nodes.
A second reading only read the change, and found nothing.
A third ran 32 cases: a liar that forks or extends the ledger, and fails some requests for its head, beside a sound node that takes up to 2.5 s. Up to 1.9 s the client never answered.
At 2.5 s it believed the liar, and said `minted` and final: [rpc-22](rpc-22.md).
