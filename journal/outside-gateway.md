# Checking the gateway and five times peak from outside

[The outside check](../lab/outside/README.md) knew nothing of the gateway, payrolls or statements, and had never sent more than 300 + 300 transfers a second.
Its one thread signs about 1,000 orders a second, and its record was one JSON text, which Node limits to 512 MB.

## One judge or two

| Option | For | Against |
| --- | --- | --- |
| A compact recorder and judge for the gateway alone. It was not built | It would judge half a million payments in seconds | It would repeat P1 to P3, and leave the API and the signers unjudged at that rate |
| The gateway's payments become ordinary orders, each with an amount of its own | Every old check applies to them | `surge` has a record of 1.2 GB, and needs about 10 GB and four and a half minutes to judge |

The second was chosen. A story that is being judged needs one core, so other stories play meanwhile. Three changes made the rate possible:

- **Burns are signed beforehand,** in threads, while the customers' funds wait for their confirmations. 270,000 took about 35 s on ten threads.
- **`Transfer` logs are decoded by hand.** That was done on an estimate, and its gain was not measured.
- **The record is written as lines,** and the long parts of the gateway's answers are stored once.

The recorder then used 45% to 60% of one core, and the whole story 10 cores and 4.3 GB of disk. The first guess had been 24 cores and 12 GB.

## What `surge` showed

One run of 1582d2c, on 20 cores of which four were shared with other work:

| | |
| --- | --- |
| Acknowledged payments | 552,289. Each ended once, though reorgs dropped 16,462 of them |
| Statuses held against the blocks that they named | 2,316,621, and all were true |
| Taken by the ledgers | 1,499 deposits and 1,500 burns a second |
| Acknowledgement, away from the gateway's faults | 21 ms at the median, 214 ms at p99 |
| From finality to a mint | p50 15.1 s, **p99 29.1 s**, at most 31.2 s |
| From finality to a release | p50 7.2 s, p99 23.3 s. To the release that survived the reorg, the p99 was 33.0 s |

P5 held for mints by less than a second. The reorg dropped half of two Ashgrove blocks' transactions, and the gateway's later nonces waited behind them. The deposits
came back in blocks of 36,444, 37,996 and 25,484, where 18,000 is usual. The Minter then took a full delivery of about 1,830 in each of 104 blocks in a row, so no coordinator
could have been quicker. The gateway could pace its deposits to the Minter's rate. That would shorten the wait after finality, and get nobody paid sooner.

## What it found in the product

No money went astray, and no status was false of its blocks. These were found, and all have been mended:

- The gateway said that a correctly signed order was not signed by its owner, if the order left out `bridge`. No manual named that field.
- `trestle pay` gave up on a file of 4,501 rows when overloaded nodes timed out on its first look-up.
- A payroll's results had a line, `earlier_payer`, that the manual did not list.
- The gateway's statement counted 28 of 86 orders that somebody else had submitted. Its manual now says which ones count.

`trestle status` of a delivery of 3,000 mints takes 1.5 s of CPU through three nodes, so on a crowded machine it breaks the check's limit of 3 s.

## Mistakes in the check

No limit of time was changed.

| What failed | Cause | Now |
| --- | --- | --- |
| In `surge`, signers let go of lane checkpoints before their delivery was final | [The manual](../docs/signer.md) keeps only 1,024 behind the cursor, which no story had reached | A checkpoint may go once 1,024 later ones are delivered, and no sooner |
| A `ledger_reference` was taken under a second key | Its first payment had failed, so that is a retry | The clash is tried only with payments that succeed |
| The float was never short | Payments that were sent one by one were slower than the refills | They go in one batch |
| In `tags` a replica never caught up, and in `changes` a signer abstained for 100 s | At a load average over 400, their requests timed out at the stories' own proxies | The proxies have more threads, apart from the recorder's |
| In `changes`, no payment beat a cancellation | A cancellation won all 26 races on that machine | One in four comes second |
| In `blackout`, a planted wait of 4 s went unnoticed | The lie could copy a question with `min_block`, which may take 8 s | It leaves that out |

Opening balances are now read before the first order, since nodes no longer keep the first block's state.
