# A second reading of the monitor, the audit and the repair

The port to the permanent contracts had to pause every theft as quickly as before, pause no honest bridge, and repair so that everyone is paid once.
Someone who had not written it checked that on the real contracts. Each bug below has a test that failed before its fix.

| Bug | Cause | Fix |
| --- | --- | --- |
| After a resume on a cure that was not final, a loss that gifts cover waited for finality if a restart or a reorg hid it | No baseline crosses a cure | The head is compared with the cure's block, once the parents' hashes link the two. The Minter is paused within 2 s |
| After a move, a monitor with the old file paused none of 11 kinds of theft | It refused an end that the file lacks, as a client must | It follows the end that its node names, since it gives no allowance. `moving` still fires |
| A forgery was ignored after Brindle was rolled back past a final cure | Any head below the cure's height was taken for a node that lags | The head must also be stamped before the monitor saw that cure final |
| A finding that was proved after a cure raised no alert and left no evidence. Other alerts ended with the cure, before the admin was told to read them | Only open findings were reported | A finding is saved and reported until its end is resumed |
| `trestle admin refill` before a repair had a payout made twice | It booked a total that assumed the set-off, and by booking it ended the set-off | It refuses while a debt is wrong. `--force` is for a creditor who has returned the money |
| An audit a day after an incident took 70 requests, against 33 before the port | The search for a copy of a forged entry, which only words the report, reached one chunk each way, and chunks had grown fourfold | It reaches 64 entries again: 29 requests, and 117 after three incidents (155 after the port, 119 before) |

## The changed tests

- Three tests of covered losses had been made easier, by waiting for the cure's finality or by moving a gift. They have their old order and limits again.
- The limit on logs during a flood rose from 200 KB to 320,000 bytes, and stays. A query cannot ask for less than a chunk, and the audit reads one, of 297 KB.
  The old limit allowed 2.6 chunks, and the new one allows 1.05.
- The test of an ageing incident only compared two ages, so it passed at 70 requests. It now has a limit of 35 too.
- Tests in which a resume accepted damage now cure it first, and keep their time limits. The old claim is gone on purpose, and `TestAResumeForgivesNothing` asserts its opposite.

## What was left as it is

- **Burns are matched by recipient and amount.** The owner of a burn that a reorg dropped is in no log of either ledger, so no repair can do better. The recipient's total is exact.
- **The total of a wind-down's claims** is the sum that the monitor checks, and needs final, repaired and paused ledgers. A gift does not delay it. No fault was found.
- **A cure still answers a finding that nobody has read.** The ledger records no acknowledgement, and letting a resume stand for one is [monitor-63](bugs/monitor-63.md) again.
