# Putting the new ends in service

**The problem.** [The new ends](new-ends.md) had three new kinds of entry and ten new logs, which five programs had to read. `deploy` created one module of five, and nothing could add, connect or retire a route.

## Where a fast deposit's lot goes

A fast deposit's header is a hash. Its depositor and deadline are in another log, and its delivery reverts without them.

| Option | Verdict |
| --- | --- |
| A list of lots beside each run | Every program cuts, joins and queues entries, and each would have to cut the list alike |
| The lot's fields in `Entry` | An entry would grow from 64 bytes to 136, in queues of millions |
| A pointer in `Entry` | Entries are compared with `==`, and two readings of one lot would differ |
| **An interned handle in `Entry`** | Chosen. It takes 8 bytes and compares by value. `PackDeliver` builds the table from the entries, so no caller changed |

A void entry is delivered without its lot, so a comparison of what was sent with what was delivered uses `Bare`.

**A wrong guess.** A `Delivered` with a table had always been the Vault's. Its entries' kind seemed to tell a Minter's table from a Vault's, but nothing checks a void entry's kind.
The reader now goes by whether the end has `Fills`.

A missing `Offered`, `LotsGiven`, `Held` or `NotForwarded` fails the decoding. A missing `Repaid` cannot be noticed, since `Delivered` has no mask for it.

## Deploying

A bridge is now 15 contracts on Ashgrove and 17 on Brindle, for about 26,000,000 gas on each. Verification requires every part, because an end without one stops a lane at an entry that the other end can send.
With the Minter moving first, that is also what keeps a fast deposit from being made before it can be minted.

A Forwarder could be created knowing the other routes, which would save one of two timelocks that run side by side anyway. Nothing lists a Forwarder's routes, so a verifier could not tell a false one among them.
It is created with none, and its creation is compared in full. A move must keep the Forwarder to pass verification, since readers know only one. Replacing it needs the file to list the earlier ones first.

The gas table now moves its bridges as `deploy` does. With other addresses among the dead ends, a mint and a burn came to 23,003, which was over the target until the packed burn was made cheaper.

## Pausing every route

Each route's Vault is a transaction of one key on the home ledger, and a pause replaces whatever has its nonce. With an account for each contract, the routes' pauses would have replaced one another. They now share one account for each ledger.

The guardian's key could not pause at all: the contract had learned to take the guardian's executor, and the command sent the call around it.

## A second reading of the last savings of gas

The edits to `PackedBurns`, `BurnOrders`, `Delivery`, `Mints` and `Payouts` were read by someone who did not write them, without new tests. Nothing was found.
The scratch words of `Common` are at the offsets that the loop uses, and the call reverts if the struct is not at its fixed address. No reader of `kinds` asks for the usual kind.
A void fast entry can now get a meaningless bit in `expired`, which `uncredited &= ~chunk.voided` removes before any refund.

## Moving under load

`make test-moves` first had four senders, who made about two payments a second. With 62, at edc43804, the bridges of 47ddc915 and 530cbd75 each carried about 19,300 payments in three minutes while they moved.
About 850 of them were burns, mostly signed orders. Each ended once, and both audits were sound. That was one run, on two anvils.
