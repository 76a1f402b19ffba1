# How a client pays once

**The problem.** A payout service dies, or times out, after handing a node a transaction. It cannot know whether the
money moved. A reorg is worse: what it saw in a block may vanish, and may come back.

| Option | Safe when | Fails when |
| --- | --- | --- |
| Look for the reference in the logs, then call `deposit` | the first attempt is in a block | it is still in the pool, or a node lags or drops a log |
| Store the signed transaction or its nonce, and resend that | the store survives | it is lost, or two copies of the service each make their own |
| The sender signs an order for `depositFor` or `burnFor`, and submits it itself | always: the ledger refuses the second | |

Single payments take the third, even when the sender pays its own gas. It costs a signature check and one or two storage
slots more than the plain calls, and it saves the approval. The client keeps no state, and "is it paid?" is a read of the
very flag that makes the ledger refuse, never of a receipt: a retry cannot know which of several transactions won.

Batches take the second, because `depositMany` and `burnMany` have no such flag, and a slot for each order would spend
much of what a batch saves. The type makes the duty visible: `NewBatch` returns a value to store, and `SendBatch` takes
nothing else. If the nonce is gone and the logs do not show the batch, the client says just that. It does not say "safe to
send again", which a node with missing logs would turn into a double payment.

**What was wrong at first.**

- `depositFor` was taken to be once for each reference. It was once for each EIP-3009 nonce, which also covers the
  recipient and the lifetime, so correcting an address under the same reference paid twice. The Vault now keeps the same
  flag as the Minter.
- `Pay` resent only a transaction that no node knew. Its reorg test hung, because the node went on calling the dropped
  transaction pending. That was the stand-in's bug, but a real pool does the same to a transaction behind a dropped nonce.
  So `Pay` now treats "back in the pool for three blocks" as lost. That can waste gas, and never money.

The order of checks matters too. A payment that emptied the account, or was followed by a pause, would fail the checks for
a new one; so a refusal is returned only after the flag has been found unset.
