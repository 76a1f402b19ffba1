# The outside check of routes, fills, fees, accounts and failover

[The outside check](../lab/outside/README.md) knew one pair of ledgers and one account. Its judge rebuilds every block of two ledgers, and tells transfers apart by their amounts.
A third ledger does not fit that, and neither does a fill, which pays another amount than was sent.

## The choice

| Option | Why, or why not |
| --- | --- |
| Teach the existing judge any number of ledgers, and the new entries | It would judge every status on the way. But nearly all of its checks name the two ledgers. It was not tried |
| Give each order a recipient of its own, and read the tokens' logs at the end | Chosen. It needs no layout of an entry, and three stories share one short judge. It sees no replaced block, and judges only ends, balances and times |

The promises were listed from the brief and the manuals by a model that had not written the product. The README names those that no story checks.

## The runs

All were on 12 shared cores, at load averages of up to 136. The last three had the programs of c9770fff, and the others those of 2fc12972. The stories send 7 to 20 orders a second. None found a bug in the product.

| Story | Transfers | Checks kept | Lies noticed | Notes |
| --- | --- | --- | --- | --- |
| `accounts` | 1,139 | 12 of 12 | 24 of 24 | The longest wait for an answer, through the loss of the primary, was 24.9 s |
| `fills` | 442 | 6 of 8 | 12 of 18 | The story was wrong in two ways: see below |
| `routes` | 726 | 7 of 7 | 20 of 20 | Its reorg dropped only 3 transactions, so a later run could have had none. It is now deeper and drops more |
| `fills` | 492 | 6 of 8 | 18 of 18 | The wallets did not retry: see below |
| `routes` | 734 | 7 of 7 | 20 of 20 | The monitor paused Dune before the counterfeiter's burn was in a block. The monitor is now frozen until that burn is released |
| `fills` | 505 | 8 of 8 | 18 of 18 | 421 fills, of which 20 were abandoned and never repaid. Both fillers reached their limits |
| `accounts` | 1,208 | 12 of 12 | 24 of 24 | The longest wait was 25.4 s |
| `routes` | 747 | 7 of 7 | 20 of 20 | 334 were onward. The counterfeiter was paid from Dune's Escrow alone, and the other routes' p99 was 8 s |
| `routes` | 750 | 7 of 7 | 20 of 20 | |
| `accounts` | 1,193 | 12 of 12 | 24 of 24 | The longest wait was 27.3 s |
| `fills` | 524 | 8 of 8 | 18 of 18 | |

## What failed

No check was changed for any of these.

- **15 filled deposits were never sent again.** Their wallets had called `pay` with `spendable`, which returned at the fill, 0.01 to 4 s before the reorg that dropped them. That is as the manual says, and
  only the fillers lost. The wallets now repeat the call without `spendable`. So a filler should expect that a dropped deposit does not come back, unless a gateway sent it.
- **No deposit was left unfilled,** so nothing was timed and six lies had no mint to be told of. The fillers were down for 8 s, and filled what they had missed. They are now down for 24 s.
- **Three calls of `pay` ended as `interrupted`,** because a reorg came while they were looking up their earlier payment. The manual says to call again, and the wallets now do, up to five times.
  The error is true, but the SDK could try again by itself.
