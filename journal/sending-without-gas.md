# Sending without gas from a browser, and the explorer

**The problem.** Someone who is paid in backed tokens has no coin on Brindle, so the web app could not redeem them. A gateway already sponsored
signed orders, but only for a caller with an API key, and a page cannot keep a secret.

| Option | Against it |
| --- | --- |
| Publish an API key that has only the scope `sponsor` | Idempotency keys are shared by all API keys. A stranger could take `invoice-1042` before the company does, or learn from a conflict that it exists. One mistake in the scopes publishes the treasury |
| The API holds a key and forwards orders | The API is read-only and has no secret of the gateway's, so anyone can run one. A site that is hosted apart would gain a hop |
| The gateway opens one path without a key | The gateway, or a proxy before it, must be reachable by browsers |

Only the third was built, and none was measured, since an order takes the same queue by each. The gateway makes the idempotency key from a hash of the signed order.
Posting the order again is then also how to ask for its status, so there is no route that reads by ID. The answer has only the status and the reason's code. The existing
answers would have told a stranger the screening hook's message, and the ID of the company's payment that holds a reference.

**The limit counts orders.** The first plan was a daily gas limit, as API keys have. But the sponsor also pays the lane's fee, and a burn in a window counts as 20,000 gas where
other orders count as 470,000. A gas limit meant for 1,000 visitors would have let a script spend 23,500 fees. The list of origins is no defence, since only browsers
respect it. An order counts before its sender's funds are known, because intake asks no node. A stranger can therefore use up the day's offer for nothing. A limit for each
sender would not help, as keys are free. That costs the sponsor nothing and visitors their gas, so it is stated as a limit.

**A refusal is not an end.** When a wallet declines a transaction, the form forgets the attempt. Doing the same when a gateway declines would be wrong: the signature has left the
browser, and works for an hour. After a reload the form would have a new reference, and both could be paid. So the attempt stays open whatever the answer, and the fall-back
to the visitor's own gas has the same reference. The signature is not stored. A reloaded page signs again, and takes `reference_in_use` to mean that it should wait. The page
learns the transaction from the API, by sender and reference, so it need not believe the gateway, and the wallet may change its chain meanwhile.

**Text references cost the sponsor more.** A burn with a number in the account's window takes about 16,000 gas, against about 100,000. But two tabs or devices would choose the same next
number for different payments, and a customer could not search for it. The app keeps texts.

## The form and the explorer

- **A comma.** The form used to refuse every comma, so a phone whose decimal keypad has no point could not send cents. Going by the browser's language would read `1,250` as two
  amounts that differ a thousand times. Either mark is now a decimal mark, and either is refused before exactly three digits. Max and a resumed payment must then write
  12.345 as `12.3450`, or the form would refuse its own text.
- **The balance check does not stop a retry.** The first attempt may be what emptied the account, and "more than your balance" would suggest that it had failed.
- **An issuer's pause** is read from the token through the wallet. The API's health says that a destination cannot pay, which for an issuer's token does not mean that burns fail.
- **Lateness** comes from the API. The page used to work it out from `expected_at`, which the API leaves out exactly when deliveries are late.
- **The export** is a link to the API's CSV. Building it in the page would have been a second copy of the columns, and would have held the whole file in memory.

## Testing what a wallet does

The lab's wallet signs everything, has one account and is always connected. A second wallet for tests runs in the test's process, as `window.ethereum`. Each prompt calls the test,
which can refuse it or change the account or the chain while it is open. Its errors are plain objects, as an extension's may be. It imitates wallets from their standards, and no real
extension was tried. All of its scenes share one network with those of the sponsor and the explorer.
