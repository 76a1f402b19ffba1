Status: fixed
Test: go test ./internal/chain/ethrpc -run 'WhateverItsWords|LimitOfAMinute|NumbersItsOwn'

# Commands give up at a rate limit, and the API stops at a node's `logIndex`

**Found by** an independent test with providers' habits.

**How it showed.** `audit` and `deposit` failed at a rate limit that was in unknown words, or lasted over 5 s. The API stopped indexing on a node whose `logIndex` starts again in each transaction.

**Cause.** A rate limit was known by a list of phrases. The API, the client, the monitor, the audit and the SDK all ordered a block's logs, or told them apart, by `logIndex`.

**Fix.** A read that is refused in unknown words is followed by `eth_blockNumber`. Words in which the node refuses that too are a rate limit from then on. A command waits 75 s for one to pass. The one decoder of logs gives each a place made of `transactionIndex` and `logIndex`. The index keys staged logs by it, and reads again a block that an earlier release left half staged.

Behind a proxy that refused everything for 12 s in unknown words, `deposit` and `audit` exited 1 before, and 0 now. Behind one that numbers logs by transaction, the API indexed nothing before, and all 15 transfers now.

**Cost.** A lasting refusal in unknown words takes five requests and not one. A command whose only node refuses everything with a JSON-RPC error fails after 75 s, and not at once.

**What is left.** A limit that spares `eth_blockNumber` and has neither the status 429 nor known words looks the same as a refusal of the request. That request is tried three times.
