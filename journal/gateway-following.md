# Following a million payments

**Problem.** The gateway reports each payment until it is final. At 1,500 + 1,500 a second a deposit in the slowest lane takes six
and a half minutes, so about a million payments are in open batches, and more after an outage. The client's `Wait` reads a
transaction again at every block. The leader has about one core and 300 MB for sealing, sending and following together.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| `Status` of every open batch at every block | About 2,000 batches, and at least four requests for each, every second |
| Read all of both ledgers' logs, and match them with a map of open payments | The map grows with the backlog. It would also be a second index, with its own rules for reorgs, repairs and debts |
| Ask the API | The company would need a second service, and would have to trust it |
| Keep for each batch only what it waits for | Memory and requests follow the rate of payments, and the stage still comes from `transfer.Describe` |

`Tracker.Track` describes a batch's members with the code of `StatusOf`, and returns a `Watch` of about 150 bytes. That has the lowest
number in each lane that an inbox has yet to take, the next height at which something is final, and the last block that the answers
rest on. `Due` compares a watch with the two ledgers' newest states, which cost three requests a block in all. The members stay in
the database, and at most four batches of a route are in memory.

Some changes are shown by no cursor or height: a pause, a spent cap, missing signers, a paid debt. They can concern every open batch at
once, so those batches are reviewed at ten a second for each route. A reason can therefore be late, but it names the blocks of which it is true.

The two ledgers are read independently, so a delivery can be seen before the source's last confirmation. `Describe` calls that `held`. A test that
failed now and then showed such a payment waiting for a "repair" for 30 s. It now waits for its confirmations, and is described again when it has them.

## The first run collapsed

We found each member by its reference, with the client's look-up, and expected that to read one block. For the treasury it does.
A window, however, records only its *last* use, and the search goes back from there in growing ranges. Every batch has orders of the
20 busiest users. So each batch read all the signed burns since its own block, and a leader that fell behind fell further.

Both runs are `gateway.toml` on 10 cores, with three nodes for each ledger. Each is a single run that was stopped early, on cores that
were over 90% busy. The database and the lab's ledgers also changed between them.

| | First | After the first five changes below |
| --- | --- | --- |
| Leader's cores, of which a standby also uses 0.3 to 0.4 | 1.7, with 1.2 in `eth_getLogs` | 0.77 |
| Burns that reached a block each second | 1,200, and 200 after 100 s | 1,475 in the first minute, and 1,280 over four |
| Terms of the lease | 9 in three minutes | 1 |
| Mean time to judge and seal a page of burns | 1.4 s | 0.16 s |
| Leader's live heap | 91 MB at 200 s | 57 MB at 70 s |
| Leader's resident memory, which the collector's settings decide | 406 MB | 411 MB |

The second run failed too. The nine Brindle nodes took 6.8 of the cores, missed blocks and left deliveries out. Half of each validator's time went
to the gateway's requests, 860 a second over six nodes. The last two changes answer that, and were measured only in tests.

| Change | What it gains by itself |
| --- | --- |
| Look for a batch forward from the block at which it was judged, and read each block's signed burns once for all batches | 20 batches of one sender: 20 logs served, and 75 before |
| Read the front of a lane, which shows whether it has diverged, once a block and not once a batch | A takeover of 12 batches: 35 logs served, and 115 before |
| A new leader reviews what is already sent at ten batches a second, and not all at once | Not measured alone |
| Read a batch's chunks of one block in one request | Not measured alone |
| Give a first `burnSigned` a fixed gas limit, since an estimate recovers every signature again | Not measured alone. 500 burns use 8,340,000 of 10,500,000 |
| Judge a compact order by its sender's window and balance, which share a slot | 500 orders: 13 requests, and 19 before |
| Read no state for a batch that is in none of the first six blocks | Not measured alone. It saves 11 requests for each block that a batch waits |

## What is left

- With three nodes every read is made three times, and each read of logs is followed by a check of the node's branch.

[gateway-dispatch-review.md](gateway-dispatch-review.md) has the later changes to watches, visits and takeovers, and
[following-forwards.md](following-forwards.md) the way of reading logs that replaced this one.
