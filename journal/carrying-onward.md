# Carrying onward transfers on

An onward burn's delivery leaves its dollars in the first route's Forwarder. Somebody has to send each parcel on within an hour, or give it back afterwards.
Coordinators store nothing, so they have to find the parcels on the ledger, after any restart and at any age. None of that may delay a delivery.

## Whose nonces

| Option | For | Against |
| --- | --- | --- |
| The route's own key, through the relayer's slot for a claim | No new key | A call that is underpriced, or too large for a block, sits in front of the releases behind it. The relayer's failover also cancels what it did not plan |
| A second key for each route | The same isolation as deliveries | 34 keys for 17 routes, to guard against nothing: every call is on the home ledger, and is simulated there first |
| A key derived from a signature of the route's key | No setting | A KMS does not sign deterministically, and the account would still need coin |
| **One more key for the process** (chosen) | No forwarding can hold up a delivery, by construction | One more account to fund. A call that a block leaves out delays the other routes' parcels by that block |

These were weighed by reading the relayer. Only the last was built.

A coordinator of several routes refuses to start without the key. A coordinator of one route only warns, because a move gives its route a Forwarder without its operator doing anything, and must not stop its deliveries at the next restart.

## Finding the parcels

| Option | Why not |
| --- | --- |
| Keep the parcels of the deliveries that the relayer sees | A restart loses them, and a refused refund address can keep a parcel waiting for years |
| Read all the Forwarder's logs at each start | The cost grows with the bridge's age |
| Ask `waiting` of every known parcel at each block | An hour of a paused second route is thousands of calls a block |
| **Compare the known parcels with the Forwarder's balance, and search the logs only while dollars are unexplained** (chosen) | |

The balance makes a start, a reorg and a node that omits logs one case, and an empty Forwarder costs one call a block and no log query.
Anyone can send the Forwarder a cent that no parcel will ever explain, so the search must be cheap when it never ends.

The first design had one search, which slowed down with each page. On paper, a log that was left out once would then have waited for a pass through the whole history, which can outlast its hour.
There are now two passes: the last 16,384 blocks at full speed, with rests that double up to five minutes, and the older ones at a page every 2 s. A gift costs about one log query a block.

## The second Vault's fee

The sender pays the first Minter's fee, on another ledger and in another coin, and nothing carries coin across. So whoever forwards pays the second Vault.
Paying any fee would let the second route's admin, or anyone who burns a cent at a time, empty the key. Paying none would send every transfer back as soon as a route sets a fee.
The coordinator pays up to a limit for each transfer, 0.0001 of the coin by default. It learns the amount from the Vault's `WrongFee`, and so needs to know nothing of the second route.

The simulation's first oracle wanted no transfer ever to be paid for above the limit, and 5 of 40 seeds failed: a call that also offers transfers which the Vault passes over stays within the limit on average.
The limit is there to bound what each burn can cost the key, which the average does, so the oracle now checks that. That pointed to a real fault beside it. One transfer in a lane with a high fee
kept every lane's parcels for that ledger waiting. Only the highest lane of such a call is set back now.

## What the deliveries cost

The planner's bounds, against the contracts, in transactions of 6,000,000 gas:

| Entries | In a batch | Planned | Needed |
| --- | --: | --: | --: |
| Fast deposits in lots of 96, to new holders | 206 | 5,979,000 | 5,382,000 |
| Single fast deposits, each with its own filler | 183 | 5,879,000 | 5,296,000 |
| Onward burns to one ledger, up to the limit on bytes | 768 | 2,065,000 | 1,628,000 |
| Onward burns to alternating ledgers | 130 | 5,993,000 | 5,294,000 |
| The same under Amsterdam | 37 | 5,988,000 | 5,533,000 |

A parcel's new storage slot is priced by the fork, and not learned like other rises. A learned price applies to every entry for an hour, so a stranger who alternated two chain IDs
could have shrunk every batch of releases.

## Many routes in one process

Sharing the home ledger's connection among a signer's routes was not needed. With 16 routes, of which 13 were idle, a signer took 0.08 core and 100 MiB, and separate connections keep one route's long replies from delaying another's heads.
What was unbounded was a lying node: a step keeps the replies to 32 parallel requests, of up to 64 MiB each. A step now keeps 64 MiB of each node's replies in all.
