# Testing the rebuilt gateway on two routes

The test used the real programs on a light network with blocks of 1 s: two routes, two replicas on PostgreSQL, and three accounts that used the same keys.
Each payment had a recipient of its own, whose balances on all ledgers were compared with its end. Each case ran once, on a busy machine.

| Tried | Seen |
| --- | --- |
| 300 keys, each sent at once to both routes and both replicas, with or without quotes, while replicas were killed | Each paid on one route, and got a conflict on the other |
| 120 payments of 10 dollars against a daily limit of 500, on both routes and replicas | 50 were accepted |
| 120 instant payments against a float of 1,000, during those kills. A third were cancelled at about 10 s | 75 were paid as deposits and 10 were cancelled after the change. None was paid twice |
| 200 cancellations, up to 0.6 s after the payment | 134 won and paid nothing. 66 were too late and paid once |
| Another account's payments by ID, cancellation, list and events, and a partner's statement | None was shown or changed |
| Each destination frozen, with both replicas restarted | The other route acknowledged within 1.5 s. The frozen one's payments ended once after the thaw |
| A payroll of 150 rows run at once by a key and by two accounts of the gateway, some with `--fast`, on each route | Each row was paid once. The account that lost the race exits with 3 and shows its rows as `pending` |
| A snapshot restored from before instant payments went as deposits or were cancelled, a recovery, and every request again | None was paid twice, but for the key that was sent to the other route ([lost-key-1](bugs/lost-key-1.md)) |
| A rolling upgrade from 47ddc915 under 250 requests, with 97 payments under way | Every repeat got its first answer, each payment ended once, and a daily limit held across the upgrade |

The faults that were fixed came from reading what accounts and routes had left unchanged: [accounts-1](bugs/accounts-1.md), which paid a cancelled payment, [accounts-2](bugs/accounts-2.md), [accounts-3](bugs/accounts-3.md) and [lost-key-2](bugs/lost-key-2.md).
The simulation has no accounts, so it could not find the first three.

Not tried: fills by a filler, customers' orders, webhooks, a live screening hook, reorgs and a failover.
