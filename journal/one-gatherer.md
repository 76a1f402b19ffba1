# One gatherer for the client and the API

**The problem.** `Describe` decided a stage for both, but each collected the facts by itself: the client from nodes, and the API from its index.
Fills and onward transfers would have been written twice.

| Option | Verdict |
| --- | --- |
| The index imitates a node, under the client's code | Every look-up would pay for searches by block that the index answers with one key |
| The client builds a small index in memory | It would have to read all of a lane's logs, where it now reads state and a few blocks |
| **An interface of questions about one entry** | Chosen. [`gather`](../internal/chain/gather/gather.go) asks only what the earlier answers make necessary, so each side keeps its own cheapest way to answer |

The order of the questions, the obstacle of a waiting transfer, the debt's fate, the share after a loss and the joining of fills and legs are now in 300 lines.
The two had disagreed in one case: with a spent cap and a stopped token, the client named the cap and the API the token. Both now name the token.

## What could not be shared

- **Finding the records.** Most of each side's code is that, so the sharing saved far fewer lines than had been hoped, and the new features added more than it saved.
- **Telling lag from a forgery.** The client has no memory, and steps back to blocks of the same age. The index knows when it first saw each block.
- **Version 1.** The client traces its logs, and the API reads its tables.
- **The gateway's tracker** follows many debts at once, and keeps its own walk over them.

## Old against new

A network of 47ddc915 carried 302 transfers, of which six were refunded. Its API wrote an index, and the new API started on a copy. In 698 answers of the APIs and 22 of
`trestle status`, the only differences were added fields, apart from the blocks and confirmations, which were not compared.

| Alternating runs on a busy machine, so rough | 47ddc915 | New |
| --- | --- | --- |
| The API's CPU for a look-up: 600,000 transfers seeded by 47ddc915, six runs of 8,000 | 1.00 to 1.06 ms | 1.01 to 1.11 ms |
| Its median latency | 1.56 to 1.86 ms | 1.69 to 1.78 ms |
| `trestle status` of one transfer and of a batch, median of 15 | 61 and 84 ms | 63 and 91 ms |

The API's tests of fills, onward transfers and orders' fees ask the client about every ID too, and require the same answer.
