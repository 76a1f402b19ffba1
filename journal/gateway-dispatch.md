# The gateway's lease, and when a batch is sealed

**Problem.** One replica at a time should own the nonces, and another must take over within seconds. An instant payment has 2 s from
its request to a block, on 1 s blocks. A deposit has 14 s on 12 s blocks, where every transaction costs scarce gas.

## The lease

It lasts 3 s and is renewed twice a second. Nothing depends on it for safety: the database refuses an old term's writes, and the ledger
pays a reference once. A leader resigns when a ledger has shown it no current block for 4 s. In the tests, a payment that is accepted as the
leader is killed, cut off or stalled is in a block within 7 s.

Two first guesses were wrong.

- **A leader stopped as soon as a renewal was 3 s late.** In the first run at 3,000 a second the database was that slow for both replicas.
  The lease changed hands eight times in three minutes, and each takeover added to the load. A leader now goes on until the database says that it has
  been replaced, or has been silent for 10 s.
- **A replica without nodes waited 2 s only after its own term.** It could thus take a lease that had just become free, ahead of a healthy replica that
  was restarting. It now waits until the lease has been free for 2 s. It does lead after that, because Ashgrove may be down for everybody while instant payments can go on.

## Sealing

Payments arrive at every replica, so the leader reads the queues: instant payments' every 50 ms, and the others' every 100 ms. PostgreSQL's
`LISTEN` would save 25 ms on average, but SQLite has none, and a lost notice would still need the poll.

A full batch goes at once. On fast blocks a short one waits 100 ms if it is instant, and otherwise 400 ms. On slow blocks, a payment that just
misses the last batch waits for the rest of that block and all of the next, so the last batch must go less than 2 s before the block. Timestamps are
rounded down, so the block may come up to a second later than it seems due. Short batches therefore go 1.5 s and 0.6 s ahead, which costs one
more transaction a block than a single cut.

The wait was first measured from the payment's time of creation. That is the database's clock, so it is now measured from when the leader first saw the payment.

A copy of `instant.toml` of 150 s, on SQLite and on busy shared cores, had a p99 of 1.70 s for instant payments, with 0.32 s for acknowledging. That was one run.

A sealed payment cannot be cancelled, so sealing stops while too many batches are in no block: 40 on 12 s blocks, and 18 on 1 s blocks. A bound on
payments would let a quiet gateway seal for minutes while a ledger is halted. Instant batches are small and many, and 12 were in flight in a healthy run,
so their bound is 66.

## Faults

`TestEveryPaymentIsPaidOnceThroughFaults` runs two replicas on the real contracts, with 420 payments of all five routes and 15 faults for each seed: kills,
cuts, stalls whose transactions arrive late, and reorgs that lose transactions. It checks every recipient's balance, and every reported transaction against a new
client. Thirty seeds passed, and two run by default. It cannot freeze a replica inside a database transaction. `gateway-failover.toml` does that.

[gateway-orders.md](gateway-orders.md) and [gateway-following.md](gateway-following.md) have the rest of the leader's work.
