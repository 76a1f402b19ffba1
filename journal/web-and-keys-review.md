# A review of the web app, public orders and parallel signing

The review was by reading, with a test for each fault that it found.

## Fixed

| Fault | Fix |
| --- | --- |
| Public orders could fill the whole queue of sponsored orders, so that the company's own got a 429. It needed `daily_orders` near `max_queue` times `send_rate`, which is 240,000 by default | They are refused at half. Separate queues would also keep them from delaying the company's orders, but would need new routes in the store |
| A 429 told a stranger why the queue waited, and the refusal during a recovery told why the database was stale | Both have fixed words |
| In a wind-down, a batch's page gave the amount that was burned as the amount delivered | It gives the share too |

## Nothing found

- **Signing eight at a time.** The signer still flushes its record before it signs. Each signature keeps the index of its digest, and a failure returns only those before it.
  A group of transactions that cannot be signed sends none, and gives its nonces back.
- **The coordinator.** It plans nothing behind a batch that the Slot may refuse, and reads its ration anew for each forecast. A checkpoint that is too large is still reported once nothing is in flight.
- **Paying once from the browser.** The attempt is stored before the prompt, and no answer of the gateway removes it. The fall-back has the same reference, takes a new quote, and is refused from another account.

## The changed tests

- Those of the web app are as strict or stricter. `1,5` is now a valid amount, and `1,000` is still refused.
- The simulation's oracle now ignores a finished part of an unfinished read. Its rule was always "read in full", so that corrects it and excuses nothing new.
  The two seeds that were expected to fail must now pass.
- The cap on `blocked_share` is only in the new kinds of chaos. It leaves out orders that the contract itself refuses, after 64 unused numbers in a row.
