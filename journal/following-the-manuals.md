# Following the manuals as a newcomer

Do the rewritten manuals work for someone who has read nothing else? A model that had seen no source code and no journal started from the README at ac2f8a39,
and ran the pages' commands on `make demo`, on six shared cores. It read source only afterwards, to check its rewrites.

| Task | Page | What happened |
| --- | --- | --- |
| Send a fast deposit | README, client.md | Spendable in 2.0 s. A repeat sent nothing |
| Add a route | routes.md | 4 min 4 s, ending in `3 of 3 routes` |
| Run a filler | filler.md | It filled 99.95 and was repaid. Its metrics showed 0.05 earned and nothing at risk |
| Onboard a partner, who pays | accounts.md | The payment was accepted under the account `acme` |
| Give the partner a webhook | accounts.md, webhooks.md | **Not as written.** With a function added, `sent`, `delivered` and `succeeded` arrived, and their signatures held |

## Stumbles while following

| Page | Stumble | Rewrite |
| --- | --- | --- |
| webhooks | The receiver threw `store is not defined`, and no page said what to install, which URL to give on the demo, or what an event looks like | The receiver runs as it stands. A new section tries it on the demo, and shows an event |
| accounts | The partner pays before the webhook is added, and a webhook gets only later events | It says to add the webhook first |
| accounts | Only `--help` said how to remove a webhook | A row in the table |
| accounts | The partner's secret was left in an untracked file in the repository | c06fa089 mended that meanwhile |
| client | "Fast deposit" and "filler" came before their meaning. The 0 in an ID, and a quote's "Lane 2" and "coin", had none | Each is explained where it first appears |
| client | A deposit "takes minutes" here, 100 s in filler.md, and 16 s on the demo | It gives both figures |
| client, routes | One page has `--to cedar` and the other `--route cedar`. Neither said which routes the demo has | Both use `--route`, and client.md says that the two are the same, and names the routes |
| routes | Step 1 did not say whose addresses, step 4 what a quorum is, or step 5 what connecting is for | Each step says so, or links |
| routes | The rehearsal did not say where to run it or which ports it takes. It printed `null` four times | It names both, and is silent |
| routes | `trestle deploy` called the new chain `brindle`, which is also a route of the demo | A sentence warns of it |
| routes | The plan has four signers and three are started. `connect` seemed to hang, for a minute, twice | It says why the services are started, and why connecting takes over two minutes |
| filler | The commands kill the demo's filler for good, with no reason given, and the new filler's address is `$FRIEND` | It says both |
| filler | `init` wrote `[route.brindle]` and port 9405, where the page had `[brindle]` and 9105. Nothing showed the repayment | It explains the table, has the same port, and points at the metrics |
| filler | "Bridged tokens", "open fills" and "96 payments of one deposit" are not the glossary's words. The assumption about reorgs took three readings | The glossary's words, and two sentences |
| gateway | "Above the float" came before the float. "`fill_fee_bps` basis points" hid the price | A link, and "0.05%" |
| webhooks | "An API event that has `hashes`", and "pruned while it is down" | It says what those events are, and whose downtime counts |

## Stumbles while reading

These pages were read and not run. So were installing, choosing, operating, coordinator, monitor, audit, web, statements, api, chains, go-client and sizing, which were left as they are.

| Page | Stumble | Rewrite |
| --- | --- | --- |
| paying-once | "Recognise only a few unclean spellings from the clean form" | It gives the danger first: the clean form may count as unused |
| payrolls | "A row in an earlier run of the file that is now gone": the row, the run or the file? "One cell is enough" | Two sentences, and "a value in only one row" |
| running-a-gateway | `max_queue` looked like a count. The reason for gas on the destination came last | It says that `max_queue` is a time, and starts with the need for gas |
| deploying | `one_delivery_per_block` appeared twice, with no meaning | One paragraph, with a link |
| admin | "Any other command of the same role voids a file" | The file is the subject |
| caps | "Payout", "debt" and `claimRoom` were unexplained | A few words each |
| signer | The example's port differed from the one in every `curl` | Both are 9400 |

## Left as it is

- `webhooks set` refuses a private URL with "set allow_private", which is the field in HTTP. The flag is `--allow-private`.
- `admin connect` prints nothing while it waits for finality, and `deploy` calls every destination `brindle`.

After the rewrite, the route's rehearsal and the new webhook section were run again from the pages' text, on a new demo. No test runs the webhook section.
