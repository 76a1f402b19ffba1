# Every promise, and how it was checked

The project's checker and load generator were written alongside the bridge, and could share its blind spots.
[`outside/`](../outside/README.md) is a second client and judge, written from the documents alone. `make check-promises`
runs it in about six minutes. Repeat it after any change to a service, a node or the client.

## The runs

Five stories are played side by side, each on a full network of its own.

`outages` has 2 s blocks on Ashgrove. After 3,000 deposits at once, 21 wallets send 50 deposits and 50 burns a
second for 170 s, each through a random node: all lanes; plain, batched, gasless, submitted three times, and by a
`trestle deposit` that is killed part-way; 3% to refused or blocked recipients. No two have the same amount, so the tokens'
events alone say whose money moved. An accepted transaction is not sent again, unless all three validators died holding it.

Meanwhile, overlapping: signers, their nodes, leaders and other validators, coordinators, the monitor and its nodes, and
the API are killed, frozen, wiped and restored from an old copy. Two validators are frozen at once, all three are killed
at once, and at times three signers or both coordinators are out. Each ledger is reorganised every 12 s, up to 6 and 2
blocks deep, and half the reorgs drop 5% of their transactions.

The other four have 1 s blocks and 20 + 20 transfers a second, and lighter kills, wipes and reorgs beneath their plots.

| Story | Plot |
| --- | --- |
| `liars` | Two signers tell eight kinds of lie in concert. A coordinator with their keys bids against the honest ones, with nine tricks and with true batches short of gas |
| `obstacles` | Whales spend both daily caps, and the only quorum is wiped behind the backlog. Then the dollar is paused. Then no coordinator runs |
| `theft` | Three keys forge mints, payouts, a skip and a debt, redirect true transfers, and deliver others under wrong numbers. The monitor is frozen until both ledgers are robbed. The admin follows the runbook, and the thief never stops |
| `upheaval` | Ashgrove is reorganised 12 blocks deep, and drops a fifth of their transactions. The admin follows the runbook |

## Checked from outside

**The last run, at 0f7c959, failed 2 of its 88 checks.** It came after the last fix, on a machine busy with other runs.
`liars`, `obstacles` and `theft` passed, every check on money held in all five stories, and the judge noticed all 70 lies
that were then put into the records. Both failures look like the judge's own. Neither check has been changed, and the
run has not been repeated.

| Story | What failed | What the record shows |
| --- | --- | --- |
| `outages` | A transaction was accepted while two validators of three were frozen | It was asked 1 ms and answered 6 ms after the freeze began. The record dates a freeze from the sending of SIGSTOP, and not from the process having stopped. That is the likely cause, and is not proved. The cure is to wait for the kernel's state |
| `upheaval` | The audit named 13 unbacked entries, and the judge expected 12 | The thirteenth is the paid refund of one of the twelve vanished deposits, so the audit spoke the truth, and it counted that loss once. The judge looks for vanished deposits only |

The run before, at 70f1d7a, had 46,786 transfers, 104 faults and 56 reorgs. It passed those two checks, and failed on one
status of 4,552, which was a real bug: see [what it found](#what-it-found).

The figures are that run's. This first table is of `outages`.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| P1, P2: a transfer ends once, with the right party, and not before it is final. A refused deposit is refunded, and a blocked payout owed. A signed order is carried out once | README, IVault, IMinter | The tokens' events, in orphans too | 19,550 transfers |
| The same, and anyone may have a debt paid | IVault | Every balance and debt, against the orders | 64 accounts on each ledger |
| P3: every height has a cut, at which supply + in flight = backing | README | The state at every pair of heights | 2,907 cuts |
| P4: two keys move nothing, even with one signing twice or a stranger third | README, SECURITY | `eth_call` of forgeries, which pass with a third key | 6 refused |
| P4: three keys mint no more at once than the burst cap | SECURITY | `eth_simulateV1` of a raid | 36 of 100 million forged |
| Signers and coordinators cannot govern; the monitor can only pause; the admin widens nothing without the timelock | SECURITY, IGoverned | `eth_call` from each key | 56 calls |
| P5, at a sixth of peak and with short blocks, through every outage | README | Finality to the delivery that survived | p99: mints 15.6 s, releases 19.5 s |
| The Minter takes one delivery a block | IMinter | No block has two. No rival is staged | 246 blocks |
| The monitor does not pause an honest bridge | monitor.md | The state and events of every block | 401 blocks |
| The audit accuses no honest bridge, whichever nodes it reads | audit.md | `trestle audit` during the faults | 12 verdicts |
| No accepted transaction is lost | ledgers.md | Each is in one block, or a reorg's reply names it | 12,447 |
| No published block is lost, and all nodes agree | ledgers.md | Each is on the last chain, or a reorg's reply names it | 401 blocks |
| A node that starts catches up before it answers | ledgers.md | Every node's heads and receipts, against what anyone had when it started | 12,549 heads, 8,763 receipts, 226 refusals |
| Blocks resume within 5 s of losing a validator | ledgers.md | To the next block seen | 10 losses, 2.8 s at worst |
| With two validators out, no block is made and nothing is accepted | ledgers.md | Blocks and replies in the outage | 4 outages |
| A signer serves only the source's own checkpoints, so never two that conflict, and none before it is final | signer.md | Checkpoints folded anew from the logs; each signature recovered | 1,330 signatures |
| A signer does not halt for a shallow reorg, catches up before it says `signing`, and serves a checkpoint until it is settled | signer.md | Every feed | 5,465 pages |
| A status is true: stage, reason, ID, amount, recipient, blocks, confirmations, `final`, and "no such transaction" | client.md, api.md | `trestle status` and both replicas; 5 s of staleness is allowed, or what `as_of` admits | 3,439 answers |
| A replica says when it is behind, and its reserves are those of its blocks | api.md | `as_of`, against the ledgers | 2,759 answers |
| `trestle deposit` may be killed and run again; exit code 0 names what paid | client.md | Each is run at least three times | 64 payments |

The other stories are held to the rows above that apply to them, and add these. The last four rows are of `outages`.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| P1 to P5 with two lying signers and a hostile coordinator; withholding gas causes no skip or debt | README, SECURITY | `liars`, by the rows above | 6,668 transfers; p99 6.2 s and 8.7 s |
| Nobody can alter, reorder, repeat or omit an entry, or leave out a lane | IInbox, SECURITY | Each trick is simulated beside the true batch, and some are sent | 747 refused |
| P4: a daily cap holds; skips and debts spend it; its last tenth is for lane 0, which no capped lane holds up | SECURITY, IInbox | Every entry consumed, summed anew | whales stopped for 72 and 53 blocks |
| A paused dollar stops releases, and makes no debts | IVault | Every block of the pause | 13 blocks |
| The reasons `cap`, `token`, `pause` and `repair` | client.md, api.md | Against the destination's blocks; the last two only for being said during an incident | 41, 38, 311 and 255 answers, all true. **Broken once:** `delivery` where `cap` was due |
| `relay` delivers a transfer and its refund | client.md | With both coordinators dead | 3 relays |
| The monitor pauses both ledgers on a forgery or a deep reorg, alerts with evidence, and does not pause again, even when wiped | monitor.md | The blocks, and a webhook | 1.0 s and 0.5 s |
| A pause stops everything, and replaced keys move nothing | IGoverned, SECURITY | Every block, and the thief's receipts | 235 forgeries |
| The audit names each unbacked entry and no other, and its shortfall is the loss | audit.md | Against the tokens' events | 6 and 13 entries |
| After the runbook each honest transfer has ended once, and the supply is exactly backed. It will not resume unrepaired or repair unbacked, and commands can be repeated | admin.md, the runbook | The tokens' events, every balance and debt | 6,347 and 5,480 transfers |
| Signers halt on a deep reorg, stay so through a restart, and take up the repair by themselves | signer.md | Every feed | 317 halted pages |
| A notice must age, and lapses; the threshold is a majority and at least 3; only the admin resumes; an entry must fit its lane; a spent cap stays so for a day; a deposit expires and a burn does not; a blocked or emptied Vault stops delivery; a relayer can change nothing | IGoverned, IInbox, IVault, IMinter | `eth_simulateV1` with the clock moved, each refusal beside a call that passes | 45 trials |
| A stream that is resumed on either replica misses nothing, voids what a reorg undid, and says `final` no sooner than it is | api.md | A client that hangs up every few seconds, through the faults | 60,314 events, 27 resumptions |
| Webhooks are signed, true, and repeated until taken | api.md | A receiver for one account, which refuses one post in five | 558 posts |
| Lists are whole and newest first, and an empty one is never lag | api.md | Every page, on both replicas; searches during the faults | 43,990 rows, 1,030 searches |

## Not checked from outside

These need a peak's load, a node that lies, a broken disk or a browser, or have no story yet. The last column is the
project's own evidence, which this check does not vouch for.

| Promise | Made in | Rests on |
| --- | --- | --- |
| P5 at peak, with 12 s blocks and two signers out for good; a liar costs no wait at all | README, coordinator.md | `scenarios/peak.toml`, `scenarios/hostile.toml` |
| P1 to P5 with a poisoned node | SECURITY, coordinator.md | `scenarios/hostile.toml`, the simulation |
| P4: the Vault's burst cap; the daily cap over a day of real traffic, where here only the clock is moved | SECURITY, IInbox | `Caps.t.sol`, `Theft.t.sol`, `contracts/test/invariant` |
| The monitor pauses on a shortfall or an unexplained change, and outbids a thief who fills blocks; its alerts other than `incident` | monitor.md | `internal/monitor`, `scenarios/theft.toml` |
| The audit's findings other than `unbacked` | audit.md | `internal/audit` |
| A repair after a too-deep reorg of Brindle; a rotation while the bridge runs | admin.md, the runbook | the drills in `internal/admin`, `scenarios/rotation.toml` |
| A signer catches a missing log, uses no node but its own, and records before it publishes | signer.md | `internal/signer`, `internal/outbox` |
| A full or damaged disk, a locked folder or a wrong config makes a process abstain or exit, and leaves its data | signer.md, monitor.md, ledgers.md | their packages' tests |
| A node refuses an invalid block; a cut-off validator forks nothing; a stuck subscriber stalls nobody | ledgers.md | `lab/ledger`, `scenarios/every-fault.toml` |
| Published blocks and a signer's record survive a loss of power | ledgers.md, signer.md | Not shown here: SIGKILL keeps the page cache |
| The stage `voided`; `--wait --final`; whether `signing` or `ready` was the right word | client.md | `client`, `cmd/trestle` |
| The API's quotes, forecasts and limits; the SDK and the web app | api.md, sdk.md, web.md | `internal/api`, `sdk`, `web` |
| `trestle` links none of the lab, and has no switch to misbehave | README | `TestLinksNothingFromTheLab`, and reading |

## What it found

- **A wrong reason**, fixed in c2b4cea. Fourteen burns of 100,000 were signed at once, with room for eight. `trestle status` said
  that the ninth waited for `delivery`, where client.md promises `cap`. The client and the API looked at
  single amounts until a delivery had left the lane short. They now sum the lane from the cursor to the transfer.
- **Three untrue answers**, all fixed ([bugs.md](bugs.md)). `trestle status` called an accepted transaction "replaced or
  dropped", on the word of one node of three. The API said `reorged` for ever of one that had returned and reverted. And a
  replica that was behind said that an honest bridge needed repair. No run found money astray.
- **A list that skipped a transfer**, fixed: one of 19,527, on the replica that had seen a reorg, where a page ended between
  a reorged transfer and the one that took its place.
- **An exit code that the runbook left out.** Step 4 gives notice and exits 1, since the backing is still missing.
- **Two things that the documents left out**, now in docs/ledgers.md. A node that is taking a reorg shows part of the new
  branch for a moment (once in 16,000 heads). And one that has not taken it yet says `nonce too low` for a nonce that the
  reorg freed.
- **Mistakes of its own.** Each was traced in the failing run's record, and that record judged again where it could be.
  - It required that a running node's head never goes back, which nobody had promised. A block of a reorg's new branch is
    now excused; a node that restarted is held to the same floor as before.
  - It required that a delivered transfer show all its source confirmations, which a replica that is behind may not have.
  - It took an orphan for the delivery that a reorg had put back at the same height, and so called `final` a lie.
  - Its wallets believed that `nonce too low`, it expected a `Transfer` for each deposit of a batch, and one of its lies
    was too small to be one.
  - One run broke off because the shell that had started it ended, which killed a frozen process.
  - It did not know that a signed order is listed once for each transaction that a reorg took from it, or that paying a debt
    is a `delivered` event, which both follow from api.md. And it judged webhooks about blocks after its record's end. These
    three corrections came with the check of lists and webhooks, and a second reader found each justified but too wide.
    Now a `reorged` row is allowed once for each lost transaction, and a late webhook only while the record is closing. The third
    stays too wide: any payment to the one account that was unblocked passes for the payment of any of its debts.

### A second reading of the earlier corrections

By someone who had written neither the judge nor the tests. Each lie named here is now put into every record of `outages`.

| Correction | Verdict |
| --- | --- |
| A head may go back to a block of a reorg's new branch | Too wide: it excused that block for ever, and the promise is of some milliseconds. Now only a node that has shown nothing built on that block is excused. A return to it is noticed |
| A delivered transfer need not show all its source confirmations | As strict as the promise: the count must still be true of a moment that the answer may describe. One confirmation, long after the mint, is noticed |
| Of two deliveries at one height, the survivor is meant | Sound, since an answer names no block hash, and `final` of an end that was undone is noticed. But nothing held `final` to its depth, so an early one passed if no reorg came. Now that is noticed |
| A batch may be taken in one `Transfer`; a wallet tries again after `nonce too low` | Sound, by reading: the sum must be exact, and only what no node accepted is sent again |
| The lie that was too small | It had become too large, a head of 1, to show where the line is. It is now one block short |

## Fault tests that were replaced

| Test | Verdict |
| --- | --- |
| `TestSubscriberThatStopsReadingDoesNotStallTheOthers` | Stricter: the same load and limit, and it times the receipt and the announcement. Without the guard the old one passed 3 times of 3, and the new one failed 3 of 3, at 9 s. It would have hung on a head that never came, and now fails at the limit |
| `checkLeftovers`, in the drills | Not quite as strict. It excused a credit whose source had *ever* succeeded, so also one that succeeded on the final chain and took no tokens, which the old rule caught. With that planted it passed. It now excuses only a success in an orphaned block, and fails on that and on a planted second credit. It does excuse, rightly, what the old rule did not: an orphaned transfer that waited behind a dropped nonce until the pause |
| The witness of `lag` | Looser: a node that another fault had held for an instant could refuse the lag. Now it must take it once it is let go |
| The witnesses of `rotate` and `steal` | As strict, by reading. `rotate` now wants the removal final, and `steal` has the same criterion |
| The simulation: a pause over a shorter branch | Too wide: once a lane was touched, every later `premature` there was excused. Now only the entries that lost confirmations are; 3,000 seeds pass, 7 of them by this excuse. The pause is real, monitor.md denied it, and SECURITY.md now owns up to it |
| The simulation: a new epoch's wait, and a statement whose number is consumed | Sound, by reading |
| The simulation: `LaneLeftShort` from a lone coordinator | It was looser: any such revert was excused while the burst cap was low. Now the blocks since the batch was sent are replayed with the clock stopped, and it must pass there, so only a refill excuses it. Seeds 1594 and 8402 pass, as do 3,000. With a planner that leaves a capped lane out, 4 of 600 seeds fail on that revert, where 1 did |

The three that were changed in that review were then checked by someone else again.

| Test | Verdict |
| --- | --- |
| `checkLeftovers` | As strict as the runbook's promise. One planted second credit fails it, and with no orphans noted it refuses 10 credits, so those pass by the excuse alone. It does not compare the loss with the shortfall; `outside` does |
| The witness of `lag` | As strict as the first one, but for giving a node that was let go 30 s to answer. A node that refuses the lag, and is frozen for part of it, fails the run. It does not require that the node fell behind, and only reports how far |
| A pause over a shorter branch | As narrow as SECURITY.md's exception, by reading: the kind, the lane and the entry must all match. A monitor that does not wait for its node is still a false alarm, at seed 12 |
