# The float

## The problem

A small deposit waits about 100 s, nearly all of it for confirmations. An instant payment is paid on Brindle from the company's own backed tokens, so the gateway must keep those from running out.
In `lab/scenarios/instant.toml` they flow out at about 61,000 a second, from a float of 30 million.

## When to refill

| Option | Verdict |
| --- | --- |
| A deposit for each instant payment | It doubles the payments, and needs a stored link between the two, which a lost database loses |
| One large refill at a low mark | The float must be larger by the gap between the marks, and the refill meets the burst cap at once |
| By level, every second: queue deposits while the balance, less pending batches, plus the refills on their way is under the float | Chosen. It stores nothing but ordinary payments, and a refill that is refunded or cancelled is made again by itself |

The database is read before the ledger. A refill that arrives between the two reads then counts twice for a second. In the other order it would count not at all, and be made twice.

## How large a refill is

The amount picks the lane, and so the wait. These figures are worked out from the default confirmations, with two more blocks for sending and delivery. Only the chosen size was built.

| Refill | Wait | Float tied up | Refills a second |
| ---: | ---: | ---: | ---: |
| 1,000 | 120 s | 7 million | 61 |
| 25,000 (chosen) | 216 s | 13 million | 2.4 |
| 250,000 | 408 s | 25 million | 0.24 |

The largest transfer is the obvious choice, but leaves the scenario only 80 s of slack, of which its reorg takes about half. The smallest ties up the least money, but adds a fifth to the payments that the gateway stores and reports.
A small float is refilled in twentieths, so that it is overfilled by at most 5%. Up to a float of 20,000, that also puts the refills in the fastest lane.

## Waiting in order

A deposit that lacks funds steps aside for smaller ones. An instant payment does not, or a stream of small ones would starve a large one while refills trickle in.
That made a trap, which the first version fell into: one payment above the whole float held up all later ones for good. Such a payment now fails, unless the treasury happens to hold that much.

Instant payments are judged against Brindle alone, so they go on while Ashgrove is halted or out of reach, until the float is spent.
