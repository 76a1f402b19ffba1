# The monitor: judge the cursors, and keep nothing that matters

## The problem
It has to stop a thief within 18 s, never stop an honest bridge while its nodes lag by minutes, and find what happened
while it was down or before it lost its disk. Its budget at peak is a quarter of a core and 256 MB.

## Matching deliveries
- **Mirror both outboxes, and match entry by entry.** Rejected on paper. Its memory grows with a backlog, a wiped
  monitor must read all history before it can vouch for anything, and it is the signer's own method over again.
- **Compare the cursor's running hash with the source's (chosen).** One comparison covers a lane's whole past. The
  source's hash comes from its state at the final block, or from one page of logs if the cursor is short of that.

A hash has two gaps. A forged delivery that ends far past the last final entry has nothing to be compared with, so its
logged entries are folded on from that entry. And a true entry that came early leaves no trace, so a second pass goes
over final deliveries by their timestamps.

That pass cannot use a delivery's own timestamp. With it, `TestLaggingNodesAndReorgsPauseNothing` pauses an honest bridge,
because a reorg moves a release into a block older than its burn. It uses the block that made the delivery final. The
price is that an early but true release, made in the monitor's absence, [only raises an alert](monitor-start-up.md).

## The backing
P3 is a statement about cuts: a height of each ledger, such that nothing has arrived that was not yet sent.
A search for a cut was the first plan. It is not needed: each ledger has a sum that
no transfer changes, and the two add up to P3 at any pair of heights. The sums miss every forgery, since a forged mint
raises the supply and the cursor alike. That is the hashes' job, and they also see a diverted deposit, which no total does.

## Resuming
Marking incidents as answered on disk would fail after a wipe. So the ledger's `Resumed` event is the mark, and the state
in its block is what the admin accepted. The catch was the order of two resumes: a finding on Brindle must not pause an
Ashgrove that was resumed first. Hence one comparison of timestamps across ledgers, and for a wiped monitor, dating an old
finding by the pause that it caused.

## The pause's price
The coordinators' sender starts at the going rate, adds half at a time and has a ceiling. For 30,000 gas that is the wrong
economy, so the pause opens at twenty times a coordinator's ceiling and quadruples with each block that leaves it out.
The lab's thief watches the pool and bids three times the opening. In the light theft run that bought it one more delivery,
in the pause's own block. A stock geth node refused those raises: see [fee-caps](fee-caps.md).

## Skew
One allowance of 2 s was the first guess. At peak, a block stamped at second 56.0 reached the monitor's node at 57.9, and
the monitor had sent its pauses by 58.7. With no final entry in conflict the worst phase would have come to about 18 s,
which is the limit. But the block that could accuse an honest delivery is the one *before* the block that makes it final,
so a block time is margin already. Ashgrove now has 1 s, and Brindle keeps 2. On the tests' clock, where blocks take no
time to build, the worst of twelve phases went from 15 s and 26 s to 14 s and 25 s.

## Measured
On 32 shared cores. The first three rows are at peak with the whole network, and predate the change of skew.

| Run | Minter paused | Vault paused | Minted | Paid out |
| --- | --- | --- | --- | --- |
| `theft.toml` | 7.0 s | 16.3 s | 45,999,567 (2.3% of the cap) | 52,000,000 (2.6%) |
| `theft-unwatched.toml`, caps of 100,000,000 | never | never | 96,388,567 | 72,381,000 |
| `theft-two-keys.toml`: 242 attempts, all reverted | never | never | 0 | 0 |
| `theft.toml` at 5 + 5 a second, worst of six moments in Ashgrove's block | 11.1 s | 22.1 s | 50,999,726 | 52,000,000 |
| `too-shallow.toml` | 3.4 s | 4.3 s | | |

Unwatched, the inboxes spent 99,999,718 and 99,999,430, so the thief got all but a thousand of what honest traffic left.
In `theft.toml` the monitor used 9.4 CPU seconds in 251 s, of which 158 s had traffic, and 39 MiB. In
`theft-two-keys.toml`, where all 72,243 transfers went through it, it used 15.3 CPU seconds and 40 MiB: at most 0.13 of a core.

## What the tests missed at first
They all passed on the first run, which proved little. Of 14 guards then removed one at a time, 8 went unnoticed: those for
a shorter branch, a node that goes back in time, a lost log, a stale page of logs, and the middle of a repair. All 14 now
fail a test. Its real bugs, in [bugs.md](bugs.md), were found by reading and by the simulation.
