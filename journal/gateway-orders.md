# Sponsoring a stream of customers' orders

**Problem.** `SubmitBatch` takes a list and returns once it is in a block. The gateway has an endless stream, stores each batch before
it signs, and must never lose an order that it has acknowledged. Using number n of a window makes n - 64 expire, and a busy customer
goes through a window in 16 seconds.

`client.Sponsor` is `SubmitBatch` cut in two, with the same checks, packing and sending loop. `Judge` signs nothing, and `Carry` goes on until
its orders are final.

## Which order may go

| Rule | Verdict |
| --- | --- |
| Send in order, and rely on the sponsor's nonces | An order can be passed over, or held by the screening hook, while later ones run |
| One batch for each customer at a time | A busy customer would wait for finality between any two batches |
| Stay within 64 of the lowest number in a batch that is not yet final | A batch is as slow as its deepest lane, 12 blocks. At four orders a second that leaves almost no slack |
| Stay within 64 of the lowest number that is queued, or not yet final in its own lane | Chosen |

Queued numbers are known only to the database, and asking it about every customer would double its reads. The window's bitmap shows which
*unused* numbers an order would push out. For a customer who counts upwards there are none, so the database is seldom asked.

## An order that is passed over

A customer can move her funds between the check and the block. Our first thought was to fail the order then. But its signature is now public,
and a frozen replica may still send it, so "failed" could become false. The order stays `sending`, with its reason, until a final block is past its
`valid_before` or its reference is used. The gateway takes none that is valid for over a day. Meanwhile it costs a trial run, after pauses that
double up to a minute. It is sent again only when that succeeds, and a leader stops after it has failed in three blocks running, or in three such rounds.

At first a batch gave back its unpaid orders all together. A test with two such orders showed that one with a minute to live waited an hour for the other,
so each is now released by itself.

## Behind the window

The contract says "expired" of any number 64 behind, whether or not it was paid. A new leader can meet its own paid orders in that state, and
so can a gateway whose clients retry after its database was lost. Calling those failed would invite a second payment. So the logs are searched,
back along the window's uses, until one of a number at least 64 lower shows that the order was not paid before it.

That search was at first a step of judging. A test whose node lacked one old log then stopped every other customer's burns. It now runs
beside the sealing, which waits half a second for it at most.

## Signatures

A recovery takes 82 µs, or 268 µs without cgo, which at 1,500 a second is 0.12 or 0.4 of a core. The replica that accepts an order recovers it, and the leader does not.
