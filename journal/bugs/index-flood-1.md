Status: open
Test: none

# A block with very many fills or forwardings can stop a route's index

The logs of fills, of orders' fees and of the Forwarder have no chunk, so `readUnchunked` asks for all of a block's in one query. If a provider refuses a reply of that size, the index of that route does not pass the block.
The API then answers 503 for the route. Anyone can make fills, at the price of their gas and tokens. It was found by reading, and has not been staged.

**Way out.** List nodes without a limit on the size of replies.

**Not tried.** Reading such a block from its receipts, one transaction at a time.
