# A reference belongs to one route

**Problem.** Each route's contracts keep their own references. In 0.4.0 a client asked the other routes before it paid a text. That missed numbers, pending burns, signed orders, races and unlisted
destinations ([known-102](bugs/known-102.md), [two-routes-1b](bugs/two-routes-1b.md)), and one of three callers forgot to ask about rows ([booth-5](bugs/booth-5.md)). It also let a dead destination stop
other routes ([booth-2](bugs/booth-2.md), [two-routes-2b](bugs/two-routes-2b.md)).

**Decision.** A text says whose it is, as `cedar:invoice-7`, and a series as `cedar.payroll`. One that names no route is the first's. The default series and the window cannot carry a name, so their route must be given.
The rule is `transfer.CheckRoute` and the SDK's `routeProblem`, which share `transfer/testdata/routes.json`. A refusal names the owner and the look-up. It proposes no reference, since its reader may be retrying.

Gone are the table of texts that concurrent calls held, the empty transaction that waited out an earlier run, the background question on other routes, the gateway's holds on other routes, and `--this-route-only`.

## The form

None of these was timed, since none changes a transaction's gas.

| Option | Why not |
| --- | --- |
| `cedar/invoice-7` | A partner's text begins so, and a partner may have a route's name |
| Any `word:` is a route's, known or not | It refuses `invoice:7` in a network of one route |
| `--route cedar` adds the name itself | A retry that forgets the flag is then another reference, which is the bug |
| The name is cut off before hashing | The old and the new text would be one on the ledger, which ends every race with 0.4.0. But a program of 0.4.0, or one with a lone deployment file, would hash the whole text and pay again. A gateway's stored references would change their hashes too |

## What 0.4.0 began

It paid plain texts on further routes, and some are in a mempool or a queue at the upgrade. Renaming one of those is the way to pay twice, so nothing that has begun is renamed unless something else keeps the two forms apart.

| Case | What happens |
| --- | --- |
| A retry on its own route, of what is paid | It is found, since the look-up comes before the rule |
| The same text with the route's name, or the reverse | The two are twins on that route, like unclean spellings, also as rows. Either is used once the other is paid |
| A gateway's queued payment or order | It is sent as it was accepted. The rule is applied at the door, and only to new keys |
| A new key with `cedar:X`, while `X` is open or paid there | `reference_in_use`, from the database |
| A payroll that the results or the ledger show as begun on that route | It finishes under its plain references. A gateway takes no new request for one, so the run adds the name for those rows alone, after the gateway has said that it has none under the old key |
| A plain text that is retried on the first route, or its row by any account | It is looked for on the others. For a deposit that is the home ledger, so it is sure, and asks no destination. For a burn it is 2 s at most, and [silence lets it pass](bugs/two-routes-1c.md) |
| A single payment that is not paid yet | It is refused. The changelog says to cancel the old reference first, which any route still does |

These were played once with the real 0.4.0: it left paid texts, a queued payment, a payroll in a gateway's queue and one in a halted ledger's mempool, and this release ended them. Each of eight recipients was paid once.

The first plan was to delete every look at another route. That would have let a retry pay twice which 0.4.0 refused, so the look stays for texts that do not name their route. One that does is never looked for elsewhere.

**Costs.** A look-up on a further route asks about nine spellings in place of eight, and reads rows twice. A plain burn on the first route waits 2 s for a dead destination, where it was refused. A route whose name has over 18 characters has only the default series and the window.
