# A transfer's status without an index

**The problem.** `trestle status` has a node and the signers' feeds. The inbox's cursor says *that* a number was consumed,
and not by which transaction, nor whether it was minted, skipped, parked or voided. Numbers are not indexed in the
`Queued` and `Delivered` events, so a node cannot be asked for one.

| Option | Why not, or why |
| --- | --- |
| Halve over blocks, reading the cursor at each | needs an archive node |
| Read logs back from the head | grows with age: at peak, every delivery since |
| Start at the destination block with the source block's timestamp | clocks differ, a reorg restamps, and a pause or a cap makes the gap any length |
| **Halve over blocks, reading the nearest log at each** | a lane's numbers rise with the blocks, so any log tells which way to go |

The search strides back from the head before it halves, since most questions are about recent transfers. The same
function finds an entry by its ID. On a simulated ledger of 31,536,000 blocks, a year of Brindle
(`TestSearchReadsLittleOfAYearsLedger`):

| Age in blocks | A log in every block | A log in every 100th |
| --- | --- | --- |
| 100 | 10 requests, over 10 blocks | 8 requests, over 128 blocks |
| 86,400 | 23, over 23 | 84, over 1,022 |
| 31,535,900 | 37, over 37 | 174, over 2,257 |

The other options were not built. A lane that is nearly unused is the worst case, since its empty stretches are read in
pages of up to 8,192 blocks. A repair rewinds the numbers and can mislead the search; only then does it read back block
by block.

**Consumed is not paid.** After a forgery the cursor is past a transfer that nobody credited. So the entry in the
`Delivered` event is compared with the source's, and a difference gives the reason `repair`. What became of a matching
entry is read from the delivery's receipt and not from a second log query, where a dropped `Skipped` would read as a mint.

**Signatures.** Counting feeds that have *some* checkpoint past the transfer would let two liars and one honest signer
look like a quorum. The count is of distinct, current signers on one and the same checkpoint, at one recovery for each feed.
