# Paying once without the database

## The problem

Only the gateway's database knows which number on the ledger paid an idempotency key. After a restore, clients repeat their requests, and each would get a new number and be paid again.
The lost database may also have signed batches that are still in a mempool, or in the memory of a frozen replica.

## Options

| Question | Not chosen | Chosen |
| --- | --- | --- |
| What the ledger knows of a key | Its hash as a text reference. That needs no recovery, but adds 23,600 gas to a deposit, so a block's 18,000 would need seven blocks. It is offered as `ledger_reference` | A 4-byte tag in the log, for [160 gas](linked-batches.md#gas) |
| Numbers | A stored counter, which a restore turns back | Random series for each term of the lease |
| Batches still on their way | Wait for the mempool to empty, or outbid its nonces. No node shows every mempool, and a frozen replica can sign with any nonce | Put an empty link on the chain, and wait until it is final |
| Who starts it | The gateway by itself. Two gateways with one key would cut each other's chains for ever, and somebody has to send the lost requests again anyway | An operator's command |
| What is stored | Payments rebuilt from the logs. They would have no keys or IDs | A table of *found* payments. A request that matches one by route, tag, recipient and amount uses it up |
| Where a request is matched | When it is accepted, which would make a tiny batch of every commit. In the carrier's plan, where the screening hook could already have failed a payment that was made | Between the queue and screening, in the commit that seals it. Cancelling and the limits look at the table too |

## Traps in the first plan

- The plan was to read back to a known link or to the retention's horizon, whichever came first. But a backup that is older than the horizon has queued payments that were made before it, and would pay them again.
  The horizon now applies only to a database that has never sent on that ledger, and never cuts off what is queued there.
- A replica that sees an unknown link marks the database as stale. If it read the command's own link just before the command finished, it would mark the recovered database. So it checks again inside the write.
- A replica also marks a database whose version is below one that it has committed. A frozen replica would do that on waking, long after the recovery. So a recovery sets the version to the time in microseconds.
- A node that left out one payment's log would cause a second payment. Each link logs one tag for each payment, and names the link before it, so both kinds of omission stop the command.

With the matching taken out, the tests in `internal/services/gateway/recovery` fail with recipients paid twice.

A [review](treasury-review.md) found more.

## Speed

One run on a busy machine, with PostgreSQL and one local node: 60,000 deposits were sent at 1,500 a second, and the database was then emptied. Once its link was final, the command found all of them in under a second, and its memory peaked at 156 MB.
Half of the requests were sent again in order, and had ended 3 s after the first. The other half were shuffled, which spreads each page of the queue over more blocks, and took 7 s. The treasury paid exactly 60,000 dollars.

At that rate a day at the target, 130 million payments, takes 36 minutes to read. That is only a lower bound, since the table's index would no longer fit in memory. No larger recovery has been run.
