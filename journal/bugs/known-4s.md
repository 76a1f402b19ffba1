Status: fixed
Test: make build sdk && go test -C lab ./e2e -count 1 -run 'OneOfThreeNodes|AnswersAsOfABlock/old_payment|Mishaps/retry'

# The SDK always trusts one node

**Found by** an audit of what can still give a wrong answer.

**How it showed.** It could be given only one transport for a ledger, and viem's `fallback` takes the first answer. So one node that lied could misstate a balance or an earlier payment. Through a load balancer, a payment older than the state's block hashes could be of a replaced branch ([known-4](known-4.md)).

**Cause.** The SDK had no wrapper over several nodes, and believed a lone URL wherever it could not check it.

**Fix.** A ledger takes a list of transports, behind one wrapper that asks all and needs most to agree (`sdk/src/plumbing/quorum.ts`). A lone transport gives `cannot_tell` for a block that the state does not know, unless `oneNode` is set, or the block is one of the last 64 and their headers link it. The web app never sets that, and has the API name the transaction of an old payment.

**Design.** The wrapper sits below every action, at the level of JSON-RPC, so no action changed. Blocks, logs, receipts and transactions are cut to the fields that the SDK reads before they are compared, since kinds of node add their own. A node votes on logs only if it has the query's last block. Otherwise a liar and a node that is one block late would agree on an empty list.

**Cost.** With three transports, three times the requests, and one more to each for a query of logs. While one node is silent and the other two differ, that read waits a second ([known-4t](known-4t.md)).
