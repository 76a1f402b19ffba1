# A pool of our own, and when a transaction counts as accepted

**Problem.** An accepted transaction must be included or visibly refused, across a change of leader, while a transaction
that a reorg dropped must never return.

## The pool

We meant to use go-ethereum's. Reading it ruled that out, so this choice rests on behaviour and not on a measurement:

- It accepts a transaction and evicts it later, without a word. Larger limits only move the point at which it does.
- It cannot be told to forget one. After a reorg it takes back every orphan, so a dropped transaction would hold its nonce,
  and the sender's next one would be "replacement underpriced".
- It follows the head in the background, so the leader could build from a pool that is a block behind.

`lab/ledger/pool` is under 300 lines, and keeps go-ethereum's validation, ordering and error texts. It refuses at the door
and never evicts for room. The RPC methods that send or look up waiting transactions are overridden.

go-ethereum's pool cannot be left out of the process, and a wrong guess about it became a bug: we priced it to stay empty,
but a reorg puts orphans into it whatever they pay, and from there they spoiled gas estimates (see `bugs.md`).

## Acceptance

| Option | Loses an accepted transaction when |
| --- | --- |
| Answer at once, and forward to the leader | the node that answered dies, or the leader does and nobody sends it again |
| Put transactions through Raft | never; but each is synced to disk twice, waits behind blocks, and stalls during elections |
| **Answer once two of three validators hold it in memory** | both of those and the first node lose their memory before the third validator hears |

Since then the two also sync it to their disks ([F4](bugs/F4.md)), and a refusal needs all three ([ledgers-6](bugs/ledgers-6.md)).

Nodes send to all three, so none needs to know who leads. Validators pass on what is new to them, and every node offers
its whole pool to a validator that restarted or was out of reach, and offers again what one refused. That last part was
missing at first: a transaction that only the leader had no room for waited until it expired.

It costs one round trip. go-ethereum runs a JSON-RPC batch call by call, which would make that 500 round trips for 500
transactions, so the node submits a batch's transactions together before handing it over.
