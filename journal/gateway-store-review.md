# What did a review of the gateway's store and intake find?

The review read the code for answers that rest on something not yet durable, and then ran a gateway by its manual alone. That gateway had PostgreSQL with a standby, a sponsor's key,
a screening hook, a webhook that refused every fourth request, and files as Windows saves them.

Writes take turns, so no queue, list or event reader can skip a row. A new leader's first write confirms every batch that it then reads. No 4xx stored anything.

| Fault | Fix |
| --- | --- |
| If a commit's wait for the standby is cancelled, PostgreSQL reports success with a warning. The payment was acknowledged, and only the manual warned of it | That warning is an error |
| A cancellation could be refused as "failed", and an event could be shown, before the standby had it | Both wait for the standby |
| A primary that goes silent cost 10 s for each of up to 12 pooled connections, one after another. Earlier tests crashed the server, which closes them | A timeout closes the pool's idle connections, and new ones try the last good host first. With the primary frozen and the standby promoted, payments were acknowledged again after 11 s |
| A held payment rejoins its queue with its old age, so the queue looked stuck and answered 429 to everyone | A queue's age counts only the payments behind the last that came back |
| Pruning compared the database's times with a replica's clock, so a fast clock shortened a key's life | It uses the database's clock. No test skews the two |
| `/v1/events` silently passed over pruned events | 410, `events_pruned` |
| `daily_amount = "0"` meant no limit. A secret that was replaced as the manual said lost its limits | Both files are refused |
| With `contract_account`, a key with only the scope `sponsor` could store an order in the treasury's name. That moved no money, but held the treasury's reference | 400 |
| The schema's version was part of a sentence that named the treasury | It is a field, which every transaction checks |
| No command made a `[sponsor_key]` | `trestle keys new --sponsor` |
| The SDK's `createMany` could throw "refused" after it had stored its first parts | `NoAnswerError` |

The webhook received all 217 events of that run, through the promotion.

## Amounts without quotes

`daily_cap = 10000000` in a deployment plan was ten dollars, and the monitor's `max_unverified` was misread likewise. The released manual says dollars, and always shows quotes.
Reading such a number as dollars would silently multiply by a million the cap of anyone who had meant millionths. The first fix refused it everywhere,
but then an upgrade could leave a monitor stopped. So released files keep their meaning, and `deploy`, `doctor` and the monitor's log warn with the value in dollars.
The gateway's file is new, and refuses it. A zero and a number with a decimal point are read correctly.

## Changed tests

All three are as strict as before.

- "Batches and approvals at once" still counts dollars and transactions exactly: 7 in place of 12, since six payments share one approval.
- "Aborted in the queue" has the same assertions. Its token changed because only calls that need an allowance now wait behind an approval.
- The audit on Anvil still expects an exact supply. It is 4 higher, which is the gateway's one deposit, so it also shows that the instant payment minted nothing.
