# The monitor judges the present state

**Problem.** A resume could leave damage in place, so the monitor had to work out what the admin had meant to accept, on two ledgers with no common clock. That took named pauses, accepted shortfalls and
dated findings, and caused 37 bugs. Three of the monitor's could not be fixed, since the histories to tell apart were the same on the ledgers ([63](bugs/monitor-63.md), [75](bugs/monitor-75.md), [80](bugs/monitor-80.md)).
The contracts now keep [books and a count of cures](books-and-debts.md), and a resume names the other ledger's count.

## What answers a finding that leaves no damage

A false cursor or a short Escrow shows in the state until it is cured. An early true delivery, an orphaned forgery and a loss that a gift covers do not. The first two options were ruled out by reading, and not built.

| Option | Why not, or what it costs |
| --- | --- |
| Only raise an alert | All three are paused today, and each shows a stolen key or a broken token |
| The next resume of that ledger answers it | The other end's resume is then the same whether or not the admin saw it, which is monitor-63 again. A reorg can also move a resume past a later theft |
| **The next cure of that ledger answers it** | The admin needs a cure that changes nothing. `refill` is immediate, but `rebook` takes a timelock, as replacing stolen signers does anyway |

So a finding carries its ledger's count of cures, and is open while the head shows no more. It is kept until that cure is final. Each cursor is judged again after a cure, so a cure of the wrong thing hides nothing.

## Telling a lagging node from a false resume

The model pauses the other end unless its resume names more cures than the monitor sees, and calls a resume false once later *final* blocks lack them. That alone is slower than the old monitor. If a reorg drops a refill,
the Minter would run for Ashgrove's 32 confirmations, where the test allows 30 s. So a *head* that is later than the resume ends the excuse when there is damage, and only `false_resume` waits for finality.

The resume is dated by the monitor's clock, as a delivery is. Its own block would not do: a sequencer's catch-up can stamp it before the cure that it names (`TestABackdatedResumeIsNotFalseToANodeThatLacksItsCure`).

## Results

These are the monitor's tests on simulated time, at each of the 12 seconds of Ashgrove's block.

| | 9d57691 | Now |
| --- | --- | --- |
| From a forged mint to the pause of the Minter | 3 to 14 s | the same at every second |
| To the pause of the Vault | 14 to 25 s | the same |
| To the pause of the Minter, with nodes 500 ms away | 6 to 16 s | the same |
| The most that a thief gets under the default caps, from the Minter and the Vault | 15,750,000 and 21,500,000 | the same |
| The first step on a year-old bridge | 58 requests, 6 round trips | 38 requests, 4 round trips |
| The worst step while it reads history | 71 requests, 7.1 MB of logs | 68 requests, 0.6 MB. It was 2.2 MB before a query for payouts was limited to 32 blocks |
| The worst step in 600 s at 1,500 + 1,500 transfers a second, with releases to 20 partners | not run | 26 requests, 5 round trips, 0.7 MB |

Nine rules were removed one at a time, and a test failed for each: the named cures, the later head, judging a cursor again, a cure answering a delivery's timing, keeping a finding until its cure is final,
remembering the last final cure, the ratio, waiting for version 1 to drain, and pausing the end in service.

## What went wrong

- **The first run of the ported tests saw no thefts at all.** The `Slot` had refused the thief's short deliveries. The tests' Minter now has a checkpoint size of 1, so that the thief can use every block, as before.
- **The proof that needs no clock stopped finding early releases** on a year-old bridge. It looked for a mint in one block of Brindle, and larger deliveries left most blocks without one. It now looks through 12 s of blocks.
- **A baseline does not cross a cure,** since a refill books gifts. Until the cure is final, a covered loss shows only between two heads that the monitor has seen in a row. Three tests that resumed at once found that.
  Both ends are still paused then, because the command waits for finality, and the replay of final blocks finds the loss anyway. So the tests were changed, and no code was added.
  That was slower than before, and [the review](reviewing-the-monitor-and-the-audit.md) fixed it and restored the tests.
- **The code shrank by 400 lines, where the plan said 1,600** with parts of the signer and the protocol. The plan also dropped the review and the search for covered outflows, which stay. The takeover is new.
