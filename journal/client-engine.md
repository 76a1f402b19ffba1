# The client's engine, its routes and its new orders

**The problem.** At 47ddc915 the package `client` had 10,900 lines, and 16 of `Client`'s 44 methods served only the gateway and payrolls. Routes, fast deposits, onward transfers, rows and orders with fees all had to go in.

## Three packages

`internal/engine` has `reading`, `following` and `sending`. Each imports only those before it, and each one's type embeds the one before, so the gateway changed only its qualifiers.

| Option | Verdict |
| --- | --- |
| One internal package | It would have hidden the engine, and left following and sending free to use each other's insides |
| Keep the code public, and move only `Chain`, `Sponsor` and `Tracker` | They use views, claims and snapshots, which would all have become public |
| **Three packages under a thin public one** | Chosen. About 200 names had to be exported, and 31 methods became functions |
| Public structs of their own, converted at the border | Nested types do not convert, and errors would not match |

The public types are therefore aliases, of which `go doc` shows no fields. A test copies the engine's declarations into their comments.

`BestEffort`, `Overtaking` and `Eager` now return a `Guesser`, which no function that takes a `*Quorum` accepts. A view of the engine still holds either kind, because a payment goes on with one node while its answers wait for a vote.
That one place is guarded by `Behind`, and not by a type.

## One text on several routes

Each route has its own `References`, so a retry with another route would pay again.

| Option | Verdict |
| --- | --- |
| One `References` for all routes on the home ledger | It is permanent, and cannot change. It would not help burns |
| A full look-up on each route | It reads each route's state, so one route whose file is out of date would stop deposits on all. With 16 routes, a text's seven other spellings make 500 texts 64,000 reads |
| **Ask each route's `References` for the exact text, and look further only at a hit** | Chosen. For deposits it is the block that the payment is checked at, and no destination is asked |

A burn's texts are on the destinations. If one is dead, the choice is between refusing and risking a second payment, and the client refuses. A reference that the command makes up, and a number, need no check.

The first design missed the likeliest case: a command times out with its transaction in the mempool, and is run again with another route. A node does not say what an account has pending.
Waiting for the pending nonces would never end if one is stuck. So the client sends an empty transaction behind them, which the usual rules for stuck transactions carry, and checks once that is in a block.

## Fast deposits

An offer has a time by which to fill, and a lot's ID includes it. With "ten minutes from now", a deposit that is sent again after a reorg is a new lot, and whoever filled the first has lost the money.
A short time does not protect the sender either, since a filler can take the fee a second before the mint in any case. The client gives the constant 2^32 - 1, so the lot depends on the order alone.

A quote counts only lots that are filled or delivered. Counting those under way would show a busy bridge as unfilled.

## One sender's long run of orders

`burnPacked` takes any number of one owner's orders in order. Across transactions that is unsafe: if a reorg swaps two, the later one moves the window past the earlier one's orders, and they expire.
Links would fix the order, but one failed batch would then hold up every sender's. So a `Sponsor` goes beyond the window only inside one transaction, with numbers that have no gap, and while none of that sender's orders awaits finality.
That allows 500 orders, or 360 with fees, for each wait for finality. A test sends 300 of one owner's with fees, at 16,730 gas each.

`Authorize` keeps the old form unless an order needs the new one, although a packed burn is 2,570 gas cheaper. A sponsor that was written for 47ddc915 would drop the form, and the order would fail.
