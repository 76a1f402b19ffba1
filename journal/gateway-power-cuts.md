# The gateway under real power cuts

**Question.** Do acknowledged payments and P5 survive real power cuts and partitions at five times peak, with operators 80 ms apart?
That is 1,500 + 1,500 payments a second through the gateway, with both ledgers under Ethereum's limits.

One machine cannot answer it. A killed process keeps its page cache, so a commit that was never synced survives. Its peers get a reset at
once, where a machine without power says nothing. [Earlier power cuts](separate-machines.md) were at peak, before there was a gateway,
and before the ledgers' nodes changed how they store state.

## What is promised, and what judges it

The list was made from the manual and the runbooks, before reading the gateway's code.

| Promise | Violation in the clients' record |
| --- | --- |
| A 200 means that the payment is on disk, and survives a power cut of PostgreSQL or of any replica | `payment_lost`, `misreported` |
| A request may be repeated at any replica, and is paid once | `paid_twice`, on any branch |
| The same key and body always give the same payment | `misreported`. **Added:** `created` must not change |
| A 4xx other than 429 changed nothing, and a stored key is never refused | `refused_but_paid`, `misreported` |
| A payment that failed was not paid, and will not be | `misreported`; `payment_lost` if it had no cause to fail |
| Nothing else leaves the treasury | `unrequested` |
| Each payment is followed to its end, and reported as the ledgers show it | `not_drained`, `misreported` |
| A final status never changes | **Added:** `misreported` if an event follows a final one |
| Each end makes an event, and events' numbers rise | **Added:** the last event must equal the reported end |
| Another replica takes over within seconds | No limit is stated. The gaps are measured below |
| P1 to P4 | The checker's rules for the ledgers |
| P5 | Both p99s under 30 s. **Added:** in every minute too |

The checker had two blind spots. An ID is the hash of its key, so comparing IDs could not show a payment that was lost and then stored again by
a copy of its request. And it read each payment only after the last fault, so a status that a power cut took back was never seen.
With `follow_events`, the load now reads each event about 0.1 s after it appears.

This run does not exercise cancelling, screening, webhooks, spending limits, instant payments, SQLite, a standby database or recovery from a backup.
