Status: fixed
Test: go test ./internal/services/api/index -run TestABlockWithMoreFillsThanAReplyHoldsIsIndexed

# A block with very many fills or forwardings could stop a route's index

The logs of fills, of orders' fees and of the Forwarder have no chunk, so the index asked for all of a block's in one query. If a provider refused a reply of that size, the API answered 503 for that route for good. Anyone can make fills, at the price of their gas and tokens.

**Fix.** Once that query has failed several times for a single block, the index reads the block's receipts, 32 to a page, by the nodes' vote. It stages them like any large block, so a restart keeps its progress.
The Go client read a block's fees in one query too, and now falls back on the order's own receipt.

**What remains is a wait.** JSON-RPC gives a log through a filter or a receipt, and in no other way. A filter can split fills only by lot or filler, and a stranger chooses both and need not show them in any calldata.
So if most nodes refuse both the filter and one receipt of the block, no reader can list that block's fills. The index then says that it is behind, and logs both refusals.
It takes one block with over 10,000 fills, which is over 250,000,000 gas, at a provider's usual limit. Blocks full of paid debts are still paged by serial number, which needs no receipt.

**A second reading** agrees that this is a limit and no bug: the index says that it is behind, and gives no wrong answer. It is not an impossibility, though. Only fills of lots that Ashgrove has offered concern a transfer,
and one query for each such lot would find them. That is not worth building while a transaction has at most 16,777,216 gas, since a receipt then has under 700 fills.
