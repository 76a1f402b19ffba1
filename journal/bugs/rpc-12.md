Status: fixed
Test: go test ./internal/tools/admin -count 1 -run '^TestACallIsFoundThoughMostNodesRefusedTheTransactionThatMadeIt$'

# An admin's command could miss its own transaction, and make the call again

**How it showed.** In a second reading of [rpc-10](rpc-10.md), whose fix caused it. One node took a replacement and got it into a block, while the other two found it over their fee cap.
The command never noticed, and tried to make the call again with the next nonce.

**Cause.** The refusal by most nodes made the transaction count as unsent, so its receipt was not looked for. The Go client already kept every hash.

**Fix.** Its hash is kept, unless it is an empty transaction that fills a gap.

**Test.** Without the fix, a pause that was in a block ended as "unconfirmed".

**Cost.** None.

**Tried against it.** The package's tests of gaps, reorgs and fee caps.
