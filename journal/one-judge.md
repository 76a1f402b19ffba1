# One judge of an order

**Problem.** A payment, a gateway's plan and a payroll's review each had a list of checks, and each new feature reached only some. The plan did not look for rows on other routes ([booth-5](bugs/booth-5.md)),
and did not read a fast row's fee. The review let a cancellation hide another account's payment of the row. "Did this payment make this order?" was written five times.

**Decision.** `judge` in `internal/engine/sending/judge.go` reads what it needs, and gives each order a `Verdict`. Its part that asks no node also serves quotes, signed batches and an onward transfer's last ledger.
Every check is on unless the caller names it in `Skipping`, so a new check reaches all callers. `Payment.Pays` compares a payment with what is due.

| Caller | Leaves out | Because |
| --- | --- | --- |
| A payment | Nothing | |
| A signed order | Fills, lost transfers, the last ledger | Its signer has decided those |
| A gateway's plan | The same, the route's rule, and other destinations | The gateway keeps its own record of those, and checks the route when it accepts |
| A review | The same three, a pause, funds and caps | It says what has been paid, also while nothing can be sent |

Callers still read a reference's own state in their own ways, since those differ in cost and not in meaning. A payment has just read it, a plan must survive one text that cannot be read, and a review asks for twins only where the text is unpaid.
A single way would have added a round trip to every payment, or let one pruned log stop a queue.
