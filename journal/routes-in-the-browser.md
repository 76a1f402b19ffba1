# Routes in the SDK and the web app

## The problem

The SDK and the web app knew one pair of ledgers. Each action took a client with two ledgers, and the app kept the ledgers' names, its API client and the blocks that it had seen in module variables.
Both had to serve any route, without a reference that pays on two.

## The SDK

| Option | Judgement |
| --- | --- |
| A `route` in every action and order | Every read and cache would need the route in its key, and a `minBlock` of one destination could be applied to another. Not built |
| A client for each route, made together | Chosen. The actions are unchanged. The clients share only what belongs to an account: its nonces on the home ledger, and the texts that it is sending |

A single fast deposit or onward transfer goes by `depositOrder` or `burnOrder`, and not by a batch of one as a payroll's does. A wallet then needs no approval, and the same code signs an order for a sponsor.
The lot is the same either way, because it depends only on the sender, the reference, the offer and the payments.

Whether a route is retired is read in the request that already reads the sender's balance. So a payment on a lone route makes no more requests than before.

## The web app

| Option | Judgement |
| --- | --- |
| The route as component state | Every page and helper reads the module variables, and an answer for one route could be shown under another's names. Not built |
| `/routes/NAME/` as the page's path | The API serves that, but a static host does not |
| `?ledger=NAME`, and a reload when it changes | Chosen. A page is of one route for its whole life. The form's texts cross the reload in the history entry, where they were kept already |

The cost is a page load when the route changes, and an explorer that lists one route at a time.

## What is left

A wallet shows one ledger. So before an onward transfer the app can ask only the API about the second route, and the API's quote does not say whether the two are connected.
If they are not, the transfer ends as dollars on the home ledger.
