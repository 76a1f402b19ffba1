# Other people's nodes

## The problem

The bridge had only met geth and anvil. Through a proxy that used other clients' words, five of six kinds of node stopped all mints: each refused a batch for
its size, and the coordinator sent the same batch again for ever. Replies that differed a little from geth's stopped the index or the clients. No other client was run.

## A refusal in unknown words

JSON-RPC gives a refusal no reliable code. Besu uses EIP-1474's -32005 for a gas limit, and providers use it for a rate limit and for a range of logs.

| Option | Verdict |
| --- | --- |
| More words | Done, since known words give the right next try at once. Alone, the next client stalls the bridge again |
| Raise the fee | That is how tips once reached 438 gwei ([one-sending-loop.md](one-sending-loop.md)) |
| Offer the head's median tip | It would get past a minimum in unknown words. But a block with one transaction at 400 gwei would set the fee during any outage |
| Shrink by a quarter for a minute, as after known words | A refusal that has nothing to do with size would leave the smallest batches for a minute after it ends |
| **Halve the gas, and forget quickly** | Chosen. Less gas cures a limit on gas, on bytes, on the total fee and on the balance. The guess doubles at each block, and is dropped for a block or 20 refusals when the smallest batch is refused too |

The rejected options were judged by reasoning. With the chosen one, 4,000 waiting deposits were minted after 10 refusals, through a node that answers "E4711" to more
than 16,777,216 gas while `max_tx_gas` is 160,000,000. The price is about one refused request for each block while a backlog lasts.

A transaction behind others of its account is not made smaller, because Reth holds only 16 of them and Besu 200. Smaller batches would make that worse. Once it is first, a refusal says more.

## Replies

- **A call's bytes.** The specification says `input`, which Erigon 2.48 and Hardhat 2.19 ignore. Sending both names looked safest, but
  [Besu](https://github.com/besu-eth/besu/issues/6697) and [Hedera's relay](https://github.com/hiero-ledger/hiero-json-rpc-relay/issues/2547) have refused that. So calls say `data`, as the SDK's do.
- **Null for no logs** could also mean an unknown block. It counts as empty only if the node shows the block and then says null again, which costs other nodes nothing.
  Showing the block afterwards was not enough, since it may arrive between the two requests.
- **"VM execution error"** is a revert only if its data says so. Otherwise a node's own failure could pass for a token that lacks a function.
- **An OP block** always has one transaction. Ignoring all of a chain's own transactions would also have made some of Arbitrum's blocks look empty, though that chain idles.
  So the rule goes by OP's fee vault as the miner.

## PgBouncer

The store prepared every statement by name, so no setting of pgx could turn that off. It now passes PostgreSQL the text. By default pgx still prepares and caches each statement,
so a direct connection keeps its plans, and `default_query_exec_mode=exec` suits a pooler.
