# The SDK on contracts that record each reference

## The problem

Version 1's SDK read all of a sender's batches before each payment, and sent one batch at a time. `References.lookUp` replaces that reading with one call.
The target was at most 15 requests until a payment is sent. By a count of the code, a straight port would have made 22 for a new client's deposit,
although none of them grew with history. Figures marked "counted" below come from reading the code, and the others were measured.

## Requests

| Change | Requests saved by itself (counted) |
| --- | --- |
| The checks at one block share their reads, such as the status | 1 |
| A key's first transaction asks only for the pending nonce | 2 |
| The token's balance, allowance, name, domain and support for EIP-3009 come in one deployless multicall | 3 |
| The destination's hourly spending and refusals come in another, whose `remoteChainId` replaces `eth_chainId` | 2, and 496 for a batch to 500 recipients |

A deposit now makes 14 requests, and 15 under a finality tag, with the transaction itself. The counts are the same after 200 batches.

Two options were not built. Caching the token's facts helps only a client's second payment. A JSON-RPC batch saves round trips but no requests, and a wallet cannot send one.

A deployless call is a contract's creation, so its answer has the size limit of code. Each request therefore has 3,600 bytes of calls, or 100 recipients. That works on
the lab's ledger, on anvil, and on `geth --dev`, which has Amsterdam's prices for storage. viem reports a failed request as a failure of each call in it. That would have read as
"this token has no blacklist", so `readMany` throws it.

## Batches in flight

Five batches of 500 now wait in the mempool together, in any order. Each then runs on another state than it was estimated on: a run that a later one overtakes writes two
slots for each page of 128 numbers. So the gas limit has room for that. A batch in order uses 992 gas a deposit, and an overtaken one under 2,000. Texts use 24,600.

## A sponsor's batch

`burnSigned` and `Sponsor.submit` succeed when an order fails, so no revert names the bad order. The SDK keeps its one loop: at each block it drops the orders
that are used, simulates the rest, and closes each that fails with its own error. `burnSigned` returns only a count, so when that is short, a simulation of the Sponsor says which order is bad.

| 500 burns | Until sent | Requests | Gas each | Transactions |
| --- | --- | --- | --- | --- |
| `burnSigned` | 2.1 s | 31 | 16,200 | 1 |
| The same, with one bad order | 2.1 s | 57 | 16,200 | 1 |
| The Sponsor | 0.24 s for the first | 88 | 55,600 | 25 |

Only the first two rows recover each signature in JavaScript, which is the likely cause of their time. It tells a key's signature from a contract's of the same length.
A first draft recovered them only after a short count. That mixed two kinds of call in one job, and so broke the limit of three failed transactions that protects a sponsor.

## A final cancellation

`lookUp` does not say when a reference was cancelled. Reading it again at the final block needs old state, which a node may have pruned. The SDK instead looks for the owner's
`Cancelled` logs after the final block. If the reference is not among them, its cancellation is final.

## Wrong guesses

- The reading of version 1's batches first kept its progress after each batch. If a node left out the first of two batches in a block, every retry then met a batch that it had already taken, and failed.
  The test missed that until its two batches really shared a block. Progress is now kept for whole blocks.
- The reading of ranges of blocks was deleted, on the grounds that it now happens once for each client. It costs two requests in sequence for each block with a batch.
