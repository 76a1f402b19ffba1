# Paying a file

## The problem

There was no way to pay a file. A shell loop over `trestle deposit` paid 500 people twice when its file was saved again with other line ends. A batch that had lost
one row before its retry gave an error of 88,604 characters, and no list of what was paid. A real payroll is killed, edited, saved by another program, and
finished by a colleague or after the weekend.

## What says that a row is paid

| Option | Outcome |
| --- | --- |
| A log of sent rows beside the file | Rejected. A crash between sending and logging, a reorg or a copy of the file each make it wrong |
| The row's position as a numbered reference | Rejected. It saves about 25,000 gas a row, but deleting a row renumbers the rest |
| The gateway's idempotency keys | Rejected. They expire, and the direct route has none |
| The row's reference, as the payer's text on the ledger | Chosen. It needs no state, and is the same by both routes |

So a run is one loop: look up the open rows, offer those that the ledger does not show, and repeat. A reorg, a killed run's transactions and a full queue
need no code of their own. `SendBatch` and the gateway still do all the sending.

The gateway's keys are random for each run. Keys derived from the row would find an earlier run's payment, but a failed payment keeps its key, so a retry would
have to search for an unused one. With random keys, the gateway answers `reference_in_use` while the earlier request lives, and takes the new one if it fails.

## Another payer

References are per account and direction, so the ledger would pay a colleague's run in full. The results file records the payer, but a copy leaves it behind.

| Option | Outcome |
| --- | --- |
| Ask the API for each reference | Rejected. The client's file names no API, and it is one rate-limited request a row |
| Remember payers in the user's cache folder | Rejected at first, as hidden state that misses the colleague's machine. [The review](paying-a-file-review.md) added it |
| Read the other results files in the folder | Chosen. It covers "Save as", also for rows that are in no block yet |
| Read the ledger's recent transfers | Chosen. References are logged but not indexed, so the search is bounded at 65,000 transfers a lane: under four minutes at 300 a second |

A stranger's transfer counts only if its reference, recipient and amount all match, since anyone can use `invoice-1`. The flag takes the earlier payer's
address, in place of a plain override, so that its payments are left out and a payer that no search found can be named. No reader can see another account's
mempool or gateway queue. Demanding cancellations would close that gap, but would make it impossible to finish after losing a key, so they are demanded unless a second flag waives them.

## Reading the file

The header decides the separator: the first row that has all three names under any of four separators. That also handles titles and `sep=;` lines.
`1.250` is refused even when other rows show the decimal mark, because deleting those rows would change its meaning by a factor of 1,000.

Of 63 ways of saving a sample, 49 gave the same rows, 14 were refused with a cause, and none was misread. Thirteen of the refused files really had other
content. The other had an amount in scientific notation. That stays refused, with a message of its own, because a spreadsheet saves only the digits that it shows.

## Speed

The machine was overloaded, with a load of 300 to 400 on 12 to 16 cores, so CPU time is the figure to trust.

| | CPU | Elapsed |
| --- | --- | --- |
| `--check`, 10 rows | 0.04 s | 0.3 s |
| `--check`, 10,000 rows | 0.12 s | 0.5 s |
| `--check`, 1,000,000 rows | 3.7 s | 6.8 s |
| Refusing 1,000,001 rows | 0.6 s | 2.3 s |
| Looking up 100,000 new rows | 7 s, and 32 s in the node | 26 s |

The guess was that decoding answers by reflection would dominate a look-up. It is 9% of the client's time. The cost is the node's, and seven eighths of it is for each
reference's unclean twins. A row is looked up at every block until it is final, so most look-ups are of paid rows, which need no twins.
Asking for the clean text first gave this, in the node's CPU for 10,000 rows, alternating:

| | Twins at once | Clean text first |
| --- | --- | --- |
| All paid | 2.69, 1.65, 1.77 s | 0.39, 0.46, 0.40 s |
| None paid | 2.45, 1.64, 1.80 s | 1.76, 2.19, 2.73 s |

Leaving twins out of the first look altogether would make it about eight times as fast. It was not done, because a dry run would then call a row unpaid that the run calls paid.
Rows are sent and looked up in the order of their references. In the file's order, each 1,000 rows of a shuffled file would read the logs of every block of the payroll.

## What went wrong on the way

- Rows were first followed by the status of their transactions. That read a receipt for each, at other blocks than the look-up. `Review` now traces the entries that it finds.
- The first look-up made 32 large calls at once and gave up at the first failure. Busy nodes timed out on 4,501 rows. It now makes 16, and repeats only the part that failed.
- A row whose cancellation was undone by a reorg became unpaid, and was sent although the user had not agreed to it. It now fails, as does a row that a reorg takes from an earlier payer.
- Version 1 could pay a reference twice, and the review followed the later transfer while naming the earlier transaction.

## The whole story

`TRESTLE_SCALE=full go test -C lab ./e2e -run TestAPayroll` kills a run of 10,000 rows with 5,000 on the ledger, by each route. It removes 10 rows, adds 25, reverses them and saves them with
semicolons, decimal commas and decomposed accents. The other account is refused, also with a copy in another folder. The second runs had 2,025 and 3,360 rows left to send.
After the gateway had forgotten every payment, a third run sent nothing, and the token's events showed 20,050 recipients paid once each.
