Status: fixed
Test: go test ./internal/chain/txmgr -count 1 -run '^TestARowOfTransactionsThatAForkHasLeftShortOfGasIsReplacedAtOnce$'

# The gateway's deposits stop when Amsterdam begins

**How it shows.** `lab/scenarios/fork-day.toml`, on the light network with 200,000 users. Ashgrove took 7,000 deposits in each block until its fork at 100 s, and 569 in the 200 s
that followed. The leading replica logged `insufficient gas for floor data gas cost: gas 714143, minimum needed 971672`, gave up the lease, and the other did no better.
After three minutes the queue was full, and deposits got 429. No money was wrong. The earlier test of a fork, on stock geth, has no transaction pending at that moment.

**Cause.** Amsterdam raises the least that a byte of data costs from 40 gas to 64 (EIP-7976), and a batch of deposits is mostly data. About 16 batches wait in the mempool for each block. They were signed with
Osaka's estimate, so no block after the fork could hold them, and the mempool kept them. `offerAgain` makes a new transaction only for the one at the front, after it has been passed over for
three blocks. For those behind, it sent the same bytes again, and returned the node's refusal. So each batch would have waited its own three blocks, with all later ones behind it.

**Fix.** Both parts are in `txmgr`, so they cover every sender that uses `Ensure`.
- `offerAgain` outbids an accepted transaction that a node now refuses for too little gas, with a new estimate.
- A transaction that was sent before the first header with Amsterdam's fields is offered again at that header, and not three blocks later. So the whole row misses one block.

That was not enough on geth, or after a reorg: see [full-3](full-3.md).

**Tried and dropped.** Giving each linked batch the gas that Amsterdam asks for its data, from the start, misses no block. But a batch of 1,000 then declared 2,091,032 gas and used 838,498, for ever, which takes
room at the end of full blocks. `TestAChainFillsOneBlockAndSettlesOnlyOnceFinal` rightly failed.

**Test.** Without the fix, one of five transactions is in a block five blocks after the fork. With it, all are after two.

**Cost.** One more request for each pending transaction, once.
