# A remittance company and its partners, on the real programs

An independent test of accounts, fees and support, from the manuals. It used a light network with two routes, two gateway replicas on PostgreSQL, an API replica and Chromium.

## What it found

| Bug | |
| --- | --- |
| [partners-1](bugs/partners-1.md), [-2](bugs/partners-2.md), [-3](bugs/partners-3.md) | Three ways past the wall between accounts. All go through a reference on a ledger, which the accounts share |
| [partners-4](bugs/partners-4.md), [-5](bugs/partners-5.md) | Two documented limits that broke a promise: one order for deferred payments, and a deep reorg of an onward payment's last ledger |
| [partners-6](bugs/partners-6.md), [-7](bugs/partners-7.md) | `trestle gateway find` and payrolls did not know of accounts |
| [partners-8](bugs/partners-8.md) | Half a block for one account is a limit, but the wait named no cause |

A replica's log said that a key had been revoked and not which, although the owner needs that after a restore. A statement's bad period had no `field`. Both are mended.

## What held

| Tried | Seen |
| --- | --- |
| A partner's and `main`'s keys with another's ID, cursor, idempotency key, five search terms, three filters and `Trestle-Account` | The answers for something that does not exist, or a 403 that names no account |
| Revoking and suspending at one replica | The other obeyed in 0.3 to 0.4 s, in four tries |
| 60 payments of 3 dollars at once, by two keys, on two replicas and two routes, with 99 left for the day | 33 accepted |
| Webhooks to a loopback listener by address, by `localhost` and by another name of the machine, and a redirect | Nothing arrived until `allow_private`, and the redirect was not followed |
| A restore that lost a revocation and two payments | Every key got 503 from the start until the list was confirmed. Both payments came back once |
| A holder with no coin, in the web app | It showed the fee, and she signed just that, for a redemption and for an onward transfer |
| Statements of four accounts and the owner, on both routes | Amounts, revenue and gas shares equalled their lines, and the books left nothing outside |
| About 45 bad requests, and 408 answers of 21 operations | No 5xx, and each answer fitted the OpenAPI file |
| A database of commit 47ddc915 on PostgreSQL | Repeats, refusals, lists, a cursor, events and the statement were the same, apart from new fields and columns |
| After the fixes: a partner with 200 unsigned orders and a webhook that hangs, and a replica killed | Another's 24 payments succeeded, its webhook was at most 0.2 s behind, and its statement was exact |
| After the fixes: the last ledger halted for a minute, and twelve reorgs of two blocks | The first route went on. All 15 onward payments succeeded, and none was put in doubt |

Gaps in the numbers of events tell an account how many the others have had. So do the numbers of its transfers, and the treasury's transactions are public, so that was left.
It did not run a flood, or a search among many payments.
