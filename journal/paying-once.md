# How a client pays once

This is the design of version 1. [Reading state](client-by-state.md) has replaced it.

**The problem.** A payout service dies, or times out, after handing a node a transaction. It cannot know whether the
money moved. A reorg is worse: what it saw in a block may vanish, and may come back.

| Option | Safe when | Fails when |
| --- | --- | --- |
| Look for the reference in the logs, then call `deposit` | the first attempt is in a block | it is still in the mempool, or a node lags or drops a log |
| Store the signed transaction or its nonce, and resend that | the store survives | it is lost, or two copies of the service each make their own |
| The contract marks each reference in storage | always | never, but a storage write for each order would spend much of what a batch saves |
| The contract keeps a running hash of each sender's batches, and each call names the hash that it checked | always | never, but the client must read the sender's batches |

Single and gasless payments take the third option, and batches the fourth. [`References`](../contracts/src/References.sol) keeps
both records, and each way of sending is checked against both. The client keeps no state. "Is it paid?" is a read of the state
that makes the ledger refuse, and never of a receipt, because a retry cannot know which of several transactions won.

## How the client uses it

`client/paid.go` and [`sdk/src/paying/paid.ts`](../sdk/src/paying/paid.ts) read the marks and the sender's history at one
block hash. They then walk the sender's batches backward, and each batch's references must extend the hash before it to the hash
after it. A missing log breaks that chain, so it causes an error. The call names the history that was checked. If a batch or an
authorization lands first, the contract reverts with `HistoryChanged`, and the next round reads only the new batches.

These are the costs on a year-old bridge whose provider allows 2,000 blocks in a query, from `TestScaleALookupGrowsOnlyWithTheSendersBatches`:

| Sender | Requests | Round trips |
| --- | --- | --- |
| Has never batched, and the reference is new | 3, and no logs | 2 |
| The reference was paid singly | 6 | 5 |
| Has sent 160 batches | 164 | 13 |

The client reads a batch's transfers from its own block, and not from the range in which it found the batch. Reading the range
would take fewer requests, but its reply would grow with the sender's single payments too. A creation time in the order once bounded the
search, but [a wrong one paid twice](bugs/clients-12.md).

The price of this design is contention. A batch makes its sender's unused authorizations void, and of two overlapping payments
from one account, one reverts if the other is a batch. The Go client makes its own calls take turns for that reason.

An owner who sends its own deposit signs no authorization, but an ordinary account still signs for the token, which saves the
approval's transaction. An account with code uses an allowance, because USDC asks that code about every signature, and an
EIP-7702 delegate may reject its own key's.

## What came before

**Batches were first tied to an account nonce,** which the caller had to store, and their references were only labels. A review
paid one reference twice, by sending a batch's member singly, and by batching an order that had been paid singly. It also found
that `SendBatch` looked only at the newest use of a batch's first reference, and so called a paid batch unsent.

**The next version searched the sender's logs before every payment** (c452b65), with no help from the contracts. It needed a
stopgap for each weakness of the first option above. Against a lagging node, it named the newest 32 blocks by hash, and took older
ranges only from a node that had shown a later block. Against a batch in the mempool, it waited for the account's pending
transactions, and recognised a sender of batches by a nominal approval. It still could not see a sponsor's pending transaction,
stop two racing processes, or prove that old logs were complete. Its search grew with the bridge's age: about 7,700 requests for
a year of one-second blocks, by arithmetic. All of that code is gone.

**Other mistakes.**

- `depositFor` was taken to be once for each reference. It was once for each EIP-3009 nonce, which also covers the
  recipient and the lifetime, so correcting an address under the same reference paid twice. The mark now depends on the
  reference alone.
- `Pay` resent only a transaction that no node knew. Its reorg test hung, because the node went on calling the dropped
  transaction pending. That was the stand-in's bug, but a real pool does the same to a transaction behind a dropped nonce.
  So `Pay` now treats "back in the pool for three blocks" as lost. That can waste gas, and never money.

The order of checks matters too. A payment that emptied the account, or was followed by a pause, would fail the checks for
a new one. Those checks therefore read the source at the very block where the reference was found unpaid.

[`lab/e2e/pay_once_test.go`](../lab/e2e/pay_once_test.go) crashes all 49 pairs of seven ways of sending with both transactions in the mempool,
races all seven at once, and hides logs. It judges by the sender's balance, so it does not depend on this mechanism.
