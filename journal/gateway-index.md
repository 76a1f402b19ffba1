# An index whose reader can trust an absence

## The problem

Three needs met. Support had to find a payment by its recipient, sender, transaction, transfer or metadata among 40,000,000, without slowing acknowledgements.
A page of zeros [hid rows](bugs/warder-7b.md) of statements and of accounts' events. And a disk that dropped both records of a key [let it pay twice](bugs/warder-5.md).
The last two have one cause: a database says "no such row" in the same way whether the row never was or has been lost.

## Options

Only the last was built, so the others' costs are arithmetic.

| Option | Why not |
| --- | --- |
| A table of (term, Seq) with a B-tree | Seven rows for a payment, of about 70 bytes each, at random places. In a large database each costs a whole page of log after a checkpoint, and again when it is pruned. It can hide rows too |
| Each row names the one before | It served events, which are read in order. It proves nothing about a key, or about the newest row of an account |
| A third or a fourth copy | It makes the loss rarer, and does not end it |
| A tree of counts over the keys, with its root in the state | It is sound, but each new key rewrites a leaf and its parent under the route's lock, and a backup keeps all those dead rows |
| A count or a filter of all keys in the leader's memory | It grows for ever, and must be read again at each failover |
| A background audit of sums | It notices after the second payment |
| **A log of postings, folded into sorted runs whose rows never change** | Chosen |

## The design

A commit that holds the route's lock adds one row to the log, and counts it in the state. Under a lock of their own, replicas fold the log into runs, and merge runs a stride at a time.
A run has a fixed number of blocks, also empty ones, so a reader knows the key of each row that it needs. A lost write can only make such a row missing, which stops the gateway.
An older manifest is either still whole, or names rows that are gone. The ledgers' links vouch for the state.

There are three indexes, which differ only in how eagerly they merge. Every new key is looked up in each run of `records`, so that has about four runs and is rewritten more often. `searches` has many, and a run is swept once its payments are pruned.
A search's term ends with 21 bits of the account's name. So an account reads only its own postings, and not even a cursor shows that another has paid the same address. The owner ignores those bits.

A term such as a country has a posting for a tenth of all payments. Each run knows its lowest and highest Seq, so a page of results reads only the newest runs.
Postings are never corrected. A reorg leaves one behind, and the reader drops it when it compares the payment.

It replaced the table of accounts' events and the chain of entries.
