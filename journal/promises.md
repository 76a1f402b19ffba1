# Every promise, and how it was checked

The project's checker and load generator were written alongside the bridge, and could share its blind spots.
[`outside/`](../outside/README.md) is a second client and judge, written from the documents alone. `make check-promises`
runs it in about five minutes. Repeat it after any change to a service, a node or the client.

## The run

The full network, with 2 s blocks on Ashgrove. After 3,000 deposits at once, 21 wallets send 50 deposits and 50 burns a
second for 170 s, each through a random node: all lanes; plain, batched, gasless, submitted three times, and by a
`trestle deposit` that is killed part-way; 3% to refused or blocked recipients. No two have the same amount, so the tokens'
events alone say whose money moved. An accepted transaction is not sent again, unless all three validators died holding it.

Meanwhile, overlapping: signers, their nodes, leaders and other validators, coordinators, the monitor and its nodes, and
the API are killed, frozen, wiped and restored from an old copy. Two validators are frozen at once, all three are killed
at once, and at times three signers or both coordinators are out. Each ledger is reorganised every 12 s, up to 6 and 2
blocks deep, and half the reorgs drop 5% of their transactions.

## Checked from outside

At e0086b2, on a machine busy with other runs: 61 faults and 22 reorgs. Every promise was kept, and the judge noticed all 33
lies that were then put into the record.

| Promise | Made in | How | Covered |
| --- | --- | --- | --- |
| P1, P2: a transfer ends once, with the right party, and not before it is final. A refused deposit is refunded, and a blocked payout owed. A signed order is carried out once | README, IVault, IMinter | The tokens' events, in orphans too | 19,707 transfers |
| The same, and anyone may have a debt paid | IVault | Every balance and debt, against the orders | 64 accounts on each ledger |
| P3: every height has a cut, at which supply + in flight = backing | README | The state at every pair of heights | 2,881 cuts |
| P4: two keys move nothing, even with one signing twice or a stranger third | README, SECURITY | `eth_call` of forgeries, which pass with a third key | 6 refused |
| P4: three keys mint no more at once than the burst cap | SECURITY | `eth_simulateV1` of a raid | 36 of 100 million forged |
| Signers and coordinators cannot govern; the monitor can only pause; the admin widens nothing without the timelock | SECURITY, IGoverned | `eth_call` from each key | 56 calls |
| P5, at a sixth of peak and with short blocks, through every outage | README | Finality to the delivery that survived | p99: mints 6.8 s, releases 17.1 s |
| The Minter takes one delivery a block | IMinter | No block has two. No rival is staged | 252 blocks |
| The monitor does not pause an honest bridge | monitor.md | The state and events of every block | 415 blocks |
| The audit accuses no honest bridge, whichever nodes it reads | audit.md | `trestle audit` during the faults | 14 verdicts |
| No accepted transaction is lost | ledgers.md | Each is in one block, or a reorg's reply names it | 13,121 |
| No published block is lost, and all nodes agree | ledgers.md | Each is on the last chain, or a reorg's reply names it | 415 blocks |
| A node that starts catches up before it answers | ledgers.md | Every node's heads and receipts, against what anyone had when it started | 17,285 heads, 11,483 receipts, 235 refusals |
| Blocks resume within 5 s of losing a validator | ledgers.md | To the next block seen | 10 losses, 1.8 s at worst |
| With two validators out, no block is made and nothing is accepted | ledgers.md | Blocks and replies in the outage | 4 outages |
| A signer serves only the source's own checkpoints, so never two that conflict, and none before it is final | signer.md | Checkpoints folded anew from the logs; each signature recovered | 1,360 signatures |
| A signer does not halt for a shallow reorg, catches up before it says `signing`, and serves a checkpoint until it is settled | signer.md | Every feed | 6,025 pages |
| A status is true: stage, reason, ID, amount, recipient, blocks, confirmations, `final`, and "no such transaction" | client.md, api.md | `trestle status` and both replicas; 5 s of staleness is allowed, or what `as_of` admits | 5,702 answers |
| A replica says when it is behind, and its reserves are those of its blocks | api.md | `as_of`, against the ledgers | 4,658 answers |
| `trestle deposit` may be killed and run again; exit code 0 names what paid | client.md | Each is run at least three times | 70 payments |

## Not checked from outside

These need liars, thieves, a day's clock, a peak's load or a broken disk. The last column is the project's own evidence,
which this check does not vouch for.

| Promise | Made in | Rests on |
| --- | --- | --- |
| P5 at peak, with 12 s blocks and two signers out for good | README | `scenarios/peak.toml` |
| P1 to P5 with two lying signers, a lying coordinator or a poisoned node; a liar costs no wait | README, SECURITY, coordinator.md | `scenarios/hostile.toml`, the simulation, `model` |
| P4: the daily cap in any 24 hours; the Vault's caps; skips and debts spend the caps; the last tenth is kept for lane 0; a capped lane holds up no other | SECURITY, IInbox | `Caps.t.sol`, `Theft.t.sol`, `contracts/test/invariant`, `scenarios/spent-*.toml` |
| A batch must fold through the cursor; overlap is fine; an entry must fit its lane; withholding gas causes no skip or debt | IInbox, SECURITY | `Deliver.t.sol`, `Mint.t.sol`, `Release.t.sol` |
| An expired deposit is refunded (it takes 15 minutes at least); a burn never expires | IVault, SECURITY | `Mint.t.sol` |
| A paused token, a blocked Vault or too little backing stops delivery | IVault | `Release.t.sol`, `AwkwardTokens.t.sol` |
| A relayer can change nothing in a signed order | IVault, IMinter | `Deposit.t.sol`, `Burn.t.sol` |
| Only the admin resumes; a pause stops everything; a notice must age, and lapses; the threshold is a majority and at least 3 | IGoverned, IInbox | `Roles.t.sol`, `SetSigners.t.sol` |
| The monitor pauses both ledgers on a forgery, a deep reorg or a shortfall, outbids the thief, and alerts | monitor.md | `internal/monitor`, `scenarios/theft.toml` |
| The audit names every kind of fault | audit.md | `internal/audit` |
| After a repair each honest transfer ends once; a rotation strands nothing; admin commands can be repeated | admin.md, the runbook | the drills in `internal/admin`, `scenarios/rotation.toml` |
| A signer catches a missing log, uses no node but its own, records before it publishes, and halts for good on a contradiction | signer.md | `internal/signer`, `internal/outbox` |
| A full or damaged disk, a locked folder or a wrong config makes a process abstain or exit, and leaves its data | signer.md, monitor.md, ledgers.md | their packages' tests |
| A node refuses an invalid block; a cut-off validator forks nothing; a stuck subscriber stalls nobody | ledgers.md | `lab/ledger`, `scenarios/every-fault.toml` |
| Published blocks and a signer's record survive a loss of power | ledgers.md, signer.md | Not shown here: SIGKILL keeps the page cache |
| The stages `voided` and the reasons `cap`, `token`, `pause` and `repair`; `relay`; `--wait --final`; whether `signing` or `ready` was the right word | client.md | `client`, `cmd/trestle` |
| The API's lists, streams, webhooks, quotes and limits; the SDK and the web app | api.md, sdk.md, web.md | `internal/api`, `sdk`, `web` |
| `trestle` links none of the lab, and has no switch to misbehave | README | `TestLinksNothingFromTheLab`, and reading |

## What it found

- **Three untrue answers**, all fixed ([bugs.md](bugs.md)). `trestle status` called an accepted transaction "replaced or
  dropped", on the word of one node of three. The API said `reorged` for ever of one that had returned and reverted. And a
  replica that was behind said that an honest bridge needed repair. No run found money astray.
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

## Fault tests that were replaced

| Test | Verdict |
| --- | --- |
| `TestSubscriberThatStopsReadingDoesNotStallTheOthers` | Stricter: the same load and limit, and it times the receipt and the announcement. Without the guard the old one passed 3 times of 3, and the new one failed 3 of 3, at 9 s. It would have hung on a head that never came, and now fails at the limit |
| `checkLeftovers`, in the drills | Not quite as strict. It excused a credit whose source had *ever* succeeded, so also one that succeeded on the final chain and took no tokens, which the old rule caught. With that planted it passed. It now excuses only a success in an orphaned block, and fails on that and on a planted second credit. It does excuse, rightly, what the old rule did not: an orphaned transfer that waited behind a dropped nonce until the pause |
| The witness of `lag` | Looser: a node that another fault had held for an instant could refuse the lag. Now it must take it once it is let go |
| The witnesses of `rotate` and `steal` | As strict, by reading. `rotate` now wants the removal final, and `steal` has the same criterion |
| The simulation: a pause over a shorter branch | Too wide: once a lane was touched, every later `premature` there was excused. Now only the entries that lost confirmations are; 3,000 seeds pass, 7 of them by this excuse. The pause is real, monitor.md denied it, and SECURITY.md now owns up to it |
| The simulation: a new epoch's wait, and a statement whose number is consumed | Sound, by reading |
| The simulation: `LaneLeftShort` from a lone coordinator | Looser, and left so. Any such revert is excused while the burst cap is low, whether or not a refill caused it. What it could hide costs gas, not money or time, since lateness is judged apart |
