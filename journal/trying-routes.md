# Trying routes

Somebody who had not written them used routes and onward transfers from the manuals, on 10 January 2027 from 14:35 to 15:05 UTC, at 2fc12972. The network was the demo, with Brindle and Cedar. A third route, Oak, was added on anvil, with fees and small caps.
Every 5 s, the gateway made an instant payment, a deposit and a payout on Brindle and on Cedar. Undisturbed, those succeeded after about 3 s, 19 s and 19 s. The cores were shared, so the times are rough.
At the end, the ledgers showed exactly the 872 and 844 dollars that the webhooks had reported for them.

| Tried | Result |
| --- | --- |
| Unknown names in the commands, a payroll, Go, the SDK, the gateway, the API, statements and the web app | Each error listed the known names |
| One idempotency key on two routes, also 30 races | One payment each, and 409 for the other route |
| Every contract of both routes as a recipient or a refund address | The commands refused all, and the gateway, the SDK and the web app refused the few that they were given. **The API's quote took the other destination's:** [far-dead-ends-1](bugs/far-dead-ends-1.md) |
| Onward transfers by a call, a batch, a signed order, the gateway and the web app, and by `relay` with no coordinator | Each arrived once, under one ID. **The text lacked the last ledger's block:** [third-block-1](bugs/third-block-1.md) |
| A signed order on the wrong route | It was refused, **but the SDK called it stale:** [wrong-route-order-1](bugs/wrong-route-order-1.md) |
| Onward to a paused, retired, unconnected or capped route, and to a refused recipient | New ones were refused or held. One that was under way arrived when the route reopened, and those behind the caps as they refilled. The gateway's payment to a refused recipient was refunded |
| 90 onward transfers from Go, while coordinators were killed nine times and Ashgrove had reorgs of two blocks | Each of three recipients got exactly 30 dollars |
| Brindle halted, and then all its nodes dead while every service restarted | Cedar was ready within 6 s, and its payments took as long as before, but for the restart. Readiness, status and the audit said which route was down |
| Cedar's nodes frozen, also through a restart | The same for Brindle, **except that no payroll was sent:** [dead-route-payroll-1](bugs/dead-route-payroll-1.md) |
| A counterfeit on Brindle, and later one on Cedar while the monitor was down | Only that route was paused, within about 2 s of the counterfeit or of the monitor's start. 900 counterfeit dollars went on to Brindle meanwhile, at the cost of Cedar's Escrow alone. The audit's total showed each shortfall. A rebooking, a refill and a resume brought Brindle back |
| The guardian's pause of all, with Brindle's nodes dead | It paused the three ends that it could reach, named the fourth, and exited 1 |
| Deploying Oak, restarting the services one at a time, and connecting it | It worked as the manual says. The other routes kept their times during the deployment |
| Retiring Cedar | Deposits and payrolls were refused. Holders left to Ashgrove and to Brindle |

The hour after which an onward transfer is paid back was not waited for. The gateway had one replica, on SQLite.

## What was left

- An SDK client that had only a further route's deployment file, and the API's root URL, got the first route's quotes. Its payment went to the right ledger. [It now gets an error](bugs/other-bridge-api-1.md).
- A payroll of burns waits while any listed destination is down, and has no `--this-route-only`. That is in [the limits](../docs/limits.md).
- While the second route was paused or retired, a status said that anyone can send the transfer on. [It now states the condition](bugs/send-it-on-1.md).
- `references`, `relay` and a conflict's message call an onward transfer's last ledger "chain 7003". The gateway's reasons use its name, and not its label. This stays: it is true, and those messages are written where the network's names are not at hand.
- While the first route's destination is down, `balance` shows the dollars on the home ledger only with another `--route`.

The API's quote with `onward` said `fits` for a retired second route. That looked like a bug, but its OpenAPI file says that the quote is the first leg's, and the SDK asks for both.
