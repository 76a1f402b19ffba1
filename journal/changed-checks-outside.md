# A second reading of the outside check's changes

[The outside check](../lab/outside/README.md) changed after 2fc12972, for routes and the new ends. A model that wrote none of the changes asked of each whether it
could miss a breach of what the manuals promise, or hide a fault of the product. The verdicts come from reading: no story was played, and no record had been kept.
One check was too wide, and one change left errors out of the record. Neither is known to have hidden a fault.

## What the judges accept

| Change | Verdict |
| --- | --- |
| `rolesAreBounded`: the guardian may pause | Sound. SECURITY.md gives it that power, and a guardian that cannot pause now fails. Every other call of its but `cancelAll` must still revert |
| `cancelledIsNeverPaid` passes over a dropped submission ([check-22](bugs/check-22.md)) | Sound. The manual says that anyone may submit a signed order. The excuse needs the story's own transaction, in a block whose reorg had been answered before the cancellation was first asked for. Each inclusion is judged by itself, so that transaction fails the check if it comes back. No transaction of the gateway is excused |
| `resultsAreTrue` knows `paid_by_other` | **Too wide, and narrowed.** Any entry by another account made it true, even one in a lost block, one that had not arrived, or one by the earlier payer that the file names. The account, the transaction and the transfer that it gave were not compared. It must now be true in every way that `paid` must, of an account that its `detail` names and the file does not. It has two more lies |
| A successor has 7 and 8 creations, and a new bridge 15 and 17 | As strict: the counts are still exact. They agree with the parts in `internal/chain/bridge/create.go`. A successor is a Reader, a Sponsor, the end, and four modules or five |
| `requestsAreAnswered` bounds `refusal_pending` | Stricter. The wait counts from the key's first single request, so a batch that was told so earlier gains that much time |
| `pendingRefusalsAreGiven` | New. It asks nothing of a key across the loss of a database |

## What is played

| Change | Verdict |
| --- | --- |
| A lone node is declared with `#one-node` or `oneNode` | Sound, because each is one node, and its answers are judged as before. **No story now asks about a transfer through a lone URL that is not declared,** so only the packages' tests hold what such a reader may say |
| `contests` gives the SDK three transports | Stricter: the SDK compares the nodes itself |
| `repeats` uses `trestle gateway backup`, and `debts` searches the route's folder | As strict. The backup must exit with 0, and if no record were found the signer would not abstain, which fails the drill |
| `payroll` runs a copy with another key | New, and the only trial of the ledger's own record of rows |
| The last cancellations go together | The same ones are made and judged, under more load |
| Less headroom, and stories that start apart | No limit changed. More stories share the cores, so a late answer is likelier, and still fails. A story that runs out of time fails |
| `amnesia` has five more reorgs | They only add faults, and the check that failed is unchanged. Each reorg of Brindle restarts the wait that a cancellation or a refusal is allowed, so fewer of those are timed |

## The story `fills`

It [failed twice](outside-routes.md#what-failed) before it was first committed, so this reading had the final story and the journal's account, and not the earlier versions.

| Change | Verdict |
| --- | --- |
| A wallet repeats `pay` after the fill | Sound. `spendable` promises only to return at the fill, and docs/client.md says to retry a filled deposit that a reorg drops. The repeat is one more chance to pay twice, which `endedOnce` would see. A third of the wallets' deposits are still never looked at again |
| The fillers are down for 24 s, and not 8 s | Stricter: without it no deposit was minted unfilled |
| A wallet calls again after an error, up to five times | It is what docs/sdk.md says to do, and a refusal or a fifth error still fails the story. **But the errors left no trace,** in `routes` and `accounts` too. They are now in the record, and the verdict counts them by code. **Nothing bounds how many calls fail,** or ties an error to a fault. That `pay` gives up when a reorg meets its look-up is a rough edge of the SDK, and no wrong answer |

## Stories that had not been played on the new programs

Their commands and flags, the words that they expect, and the fields that the API's and the gateway's schemas have lost since 0.3.0 were compared with the code by searching and reading.
Every function and event in `play/wire.mjs` was compared with the compiled contracts by a script, and every story was loaded. Nothing had drifted. That says nothing about times, or about behaviour that has changed under the same words.
