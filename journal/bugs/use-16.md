Status: fixed
Test: go test -C lab ./ledger -count 1 -run '^(TestNoMethodCountsATransactionThatAReorgDropped)$'

# The stand-in ledger filled in the wrong nonce after a reorg

**Found by** an independent test of the clients.

**How it showed.** After a reorg had dropped a wallet's transaction, `eth_fillTransaction` gave nonce 1 for 0, and the next payment waited behind the gap.

**Cause.** That method used go-ethereum's pool, which keeps what a reorg dropped and lacks what is waiting. So did `eth_getRawTransactionByHash`.

**Fix.** Both use the node's own pool.

**Test.** It fails without the fix. The case that first showed it fails on 530cbd75's programs, and passes now.

**Cost.** None.
