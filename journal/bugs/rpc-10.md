Status: fixed
Test: go test ./internal/chain/txmgr ./internal/tools/admin -count 1 -run '^TestOneNodeOfThreeCannotHideTheOthersFeeCap(FromAPause)?$'

# One node of three could hide the others' fee cap

**How it showed.** In a second reading of [rpc-5](rpc-5.md). Two good nodes refused a transaction as over their fee cap, and the third took it and passed it on to nobody.
The sender kept raising its fee, so after 60 blocks no good node had it. With geth's default cap, that takes a large batch or a repair at a high base fee.

**Cause.** One node's acceptance ended a send, so the cap was never learned.

**Fix.** A transaction that replaces one which has waited three blocks is offered to each node. If more than half find it over their cap, the fee is fitted to that.

**Test.** Both failed without the fix.

**Cost.** One more request to each node for a replacement, which waits up to 2 s if most of them hang. The liar can still cost three blocks.

**Tried against it.** By reading: a first transaction is not held to this, so one good node with a higher cap is still enough to send through.
A second reading had the one node pass a refused replacement on after all, and found [rpc-12](rpc-12.md).
