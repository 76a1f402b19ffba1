# What users and operators rely on

A broken row is a **bug** if money goes astray or is paid twice, an answer is false of the blocks that it names, data is lost, a theft is not
paused, or a stall outlasts its cause. Being late outside P5's conditions is a **limit**, and is stated once in [docs/limits.md](../docs/limits.md).
A claim that no program can keep is **withdrawn**, with its proof. P1 to P5 cannot be withdrawn. Any other row changes when the design does, and
[old-promises.md](old-promises.md) says what became of each row of the earlier list.

`make check-promises` runs [a second client and judge](../lab/outside/README.md) that know the bridge only by its documents. Below, `money.endedOnce`
is one of its checks in `lab/outside/judge`, and `theft` one of its stories. Each check must also notice lies that are planted in the record.
The open bugs against these rows are in [the README](../README.md#known-issues).

## Money and time

P1 to P3 assume at most two bad signers, and no reorg as deep as a lane waits.

| | Promise | Checked by |
| --- | --- | --- |
| P1 | Each final deposit is minted once, or refunded once to its depositor. A refund that the dollar blocks is owed | `money.endedOnce`, `balancesAddUp`, `logsMatchTokens`: the tokens' own events in every story, lost branches included. `contracts/test/invariant` |
| P2 | Each burn is released at most once, to the ledger and address that it named. A payout that the dollar blocks is owed | The same, and `debts.partsEndNothing` |
| P3 | At every height the supply is at most the backing, and the ledgers' state alone shows it | `money.supplyIsBacked`, at every pair of blocks that fit |
| P4 | Two signers' keys move nothing, with any coordinator. Three move no more than the caps | `liars`, `obstacles`, and the forgeries and raids of `outages` |
| P5 | The p99 from finality to delivery is under 30 s at peak, while three honest signers have current nodes, one honest coordinator has a current node nearby, the caps have room, and the ledgers make their blocks on time and include transactions at the coordinator's highest fee | `peak`, and `money.deliveredInTime` through each siege of `outages`, `liars`, `rivals`, `deceit`, `hog`, `fees`, `regrowth`, `move` and `changes`. `make sim` |

## Users

| | Promise | Checked by |
| --- | --- | --- |
| U1 | An account's reference pays once, by the ledger's state: as a text or a number, singly, in a batch, through a sponsor or instantly, in any mix and however often. A retry names the payment. A reference that only looks like a paid one is refused | `money.rulesHold` tries every pair of ways. `changes.referencesPayOnce`, `errands.paidAsMeant`, and commands that are killed and run again in `outages`. The vectors in `transfer/testdata` |
| U2 | Every answer names a block of each ledger in `as_of`, and is true of exactly those blocks. "None" means none up to them | `named.blocksAreNamed`, `statuses.*` and `views.*AreTrue`: every answer of the API, the commands and the SDK in every story, by hash, on lost branches too |
| U3 | A caller sees its own payment. Sending returns `min_block`, and the clients pass it by themselves | `named.ownPaymentsAreSeen` in every story. In `denials` the command and the SDK pay, and at once read through nodes that lag |
| U4 | A reader that is catching up, or whose newest block is older than `max_head_age`, says that it cannot tell. Only final transfers, and a status page marked `behind`, are still given | `named.blocksAreRecent` and `replicasCatchUp`, with replicas and nodes that are cut off, frozen, wiped and restored |
| U5 | Any other reader that has most of its nodes answers at once. No read needs a signer, and none waits for a block, except that the audit accuses nobody until a source that seems to lag has caught up | `silence.answersAreGiven`, with a limit of 3 s. `noReadWaitsForABlock` stops both ledgers in `denials`, and `noReadNeedsASigner` all signers in `blackout` |
| U6 | Where three nodes are listed, one that lies, lags or hangs changes no answer and costs no wait | U2 to U5, and `views.nothingIsInvented`, in `deceit`, `rivals`, `partitions` and `blackout` |
| U7 | Where an inbox is not a prefix of the other ledger's confirmed outbox, that lane's unfinished transfers are `held`. Ordinary lag does not show as that. After the repair, a `voided` transfer says who got the money | `statuses.statusesAreTrue`, which folds both hashes itself. `named.lagHoldsNothing`. `theft`, `upheaval`, `debts` and `slips` |
| U8 | A receiver that keeps to the three rules of events ends with every true event and no false one, by stream or webhook, from either replica | `merchant.*` in `outages` and `partitions` |
| U9 | What a payment reports is true: exit code 0 names what paid, 2 means that this run sent nothing, and `--final` holds. An amount is never rounded | `answers.commandsAreTrue`, `errands.endsAreTheOrders`, and the refusals in `debts` |
| U10 | A retry gets past a stuck transaction of its key, within `max_fee_gwei`. A command does so only with `--replace-pending`, even if an earlier run of the same command sent it. The libraries need no flag, and leave a wallet's nonces alone | The command with the flag, in `fees`. The rest not from outside: `internal/txmgr`, `sdk/test` and `lab/e2e` |
| U11 | The web app signs only what its form shows, whatever the API says, and keeps an open order through a crash | Not from outside, which runs no browser: `web/test` and `TestInABrowser` |
| U12 | A reference whose cancellation is final is never paid. If a payment gets there first, `cancel` says so. Nobody can cancel another's | `changes.contestsHaveOneWinner`, `referencesAreTrue`, `money.rulesHold` |
| U13 | An order whose reference has paid another recipient or amount is never called paid. It is refused as a conflict once that payment is final | `changes.contestsHaveOneWinner` for the SDK, and a drill of `move` for the command |
| U14 | An account can have any number of batches in flight, in any order and through reorgs. Each pays all of its orders or none. In a sponsor's batch, a bad order is passed over | `money.batchesStandAlone` in every story, `changes.referencesPayOnce`, `money.rulesHold`. That the sponsor's other orders are paid: `lab/e2e` |
| U15 | Each debt has its own range in its creditor's line, and the oldest is paid first. A transfer says exactly how much of it is paid, struck and owed | `money.debtsArePaidInOrder`, and `statuses.statusesAreTrue`, which follows the ranges itself. `debts`, `slips` |

## Operators

| | Promise | Checked by |
| --- | --- | --- |
| O1 | The monitor pauses both ledgers on a forgery, a deep reorg or a shortfall, and alerts with evidence. It does not pause an honest bridge | `theft.monitorPauses`, `money.neverPaused`, `slips.lateResumeIsUndone`. A shortfall and a lying node: `internal/monitor` |
| O2 | The audit's verdict is true of the blocks that it names. It names each bad transfer, and no other | `views.verdictsAreTrue`, `money.auditAgrees`, `theft.auditNamesIt`, `relapse` |
| O3 | After the runbook, each honest transfer has ended once and the supply is exactly backed. An admin's command can be repeated, and `--wait` means final | `theft`, `upheaval`, `relapse`, `debts`, `slips`. A Safe and a hardware module: `make test-real` |
| O4 | No role can do more than [SECURITY.md](../SECURITY.md) says. Privileged changes go through a timelock, in public, and a pause stops everything | `money.rolesAreBounded`, `rulesHold`, `changes.guardianCancels`, `theft.pauseStopsEverything`. `contracts/test` |
| O5 | A signer signs only what its own node shows to be final, and serves it until it is delivered. It halts on a deep reorg, and only then | `signers.*`, `theft.signersHaltAndReturn`, `tags` |
| O6 | A move to a successor needs no drain and no pause. It keeps the token, the backing, debts, references, spent caps and the transfers under way. A program with the old file says that the bridge has moved | `move.everythingCarriesOver` in `move` and `tags`, with the other checks running through the move |
| O7 | A crash, or an old or empty disk, loses nothing that was confirmed. The process catches up before it votes or answers | `ledgers.*` and the wipes and restores of every story. A full disk and a loss of power: the packages' tests |
| O8 | No stall outlasts its cause: no stuck transfer, block, backlog or stranger stops the bridge, and it catches up by itself. While it is late, it says why | Every story must drain. `flood`, `obstacles`, `sieges.*`, `answers.healthIsTrue`, `quorums.*`. Readiness and alerts: `make test-real` |
| O9 | `deploy` and `doctor` refuse a set-up that cannot work, and name the cause. No secret is logged | The drills of `move`, `tags` and `debts`. Real chains and tokens: `make test-real` |
| O10 | An admin's command runs at most once, and never after a later one or its expiry. Only a pause or a cancellation may run after a later command | `money.rulesHold`, and printed commands that are sent twice in `slips`. `sieges.waitMeansFinal` drops one in a reorg |
| O11 | A resume forgives nothing. The command refuses one while the audit finds a fault, the contract while dollars are missing, and the monitor pauses again for damage that has no cure | `money.rulesHold`, `slips.lateResumeIsUndone`, and the drills of `slips` and `move` |
| O12 | A loss that nobody makes good is shared. A wind-down takes no deposit, signers endorse only the true total, and every claim is paid at one ratio in any order | `move.lossIsShared`, with no faults. A second loss: `lab/e2e` |
| O13 | The Minter takes one delivery a block. No rival, listed in the Slot or not, can keep a listed coordinator from serving every lane | `money.oneMintBatchABlock`, `rulesHold`, `sieges.noLaneStarves`, and P5 in `rivals` and `liars` |
| O14 | A takeover from version 1 keeps its balances, debts, paid references and the services' stored data | Not from outside: `contracts/test/Takeover.t.sol` and `make test-real` |

## The last run

`make check-promises` ends with a table, which goes here with its commit. The one that it replaces goes to [outside-runs.md](outside-runs.md).

**At 3aa7326**, six stories were played together on an otherwise idle machine. `liars`, `denials`, `move` and `blackout` kept every check. No money went astray, no answer was false, and all 58 planted lies were noticed.

| Story | What broke | Cause |
| --- | --- | --- |
| `deceit` | P5: while the nearest of a coordinator's three nodes claimed that the caps were spent, releases had a p99 of 31 s, and mints of 24 s | Not traced, and it has no test of its own yet. The story kept this check at d0d15fd and at 45899b9, so it may be a cost of the quorum's eager mode |
| `fees` | U10: a retry did not get past its own earlier transaction, which the fee had outgrown, and so paid nothing | The story retries without `--replace-pending`, and the command said to use it. The story has yet to be changed, and U10 holds for a command only with that flag |

**From dd30d90 to 5ce74c9**, every story was played on 32 cores beside other work, and most were played again as the product changed. There has been no run of all of them at one commit
on an idle machine. The table has each story's last run. Those had 424,622 transfers and kept 704 of 711 checks, and the judge noticed 308 of 309 planted lies.
No money went astray, and no answer in them was false of its blocks. In `peak` the p99 to the first delivery was 9.3 s for mints and 23.8 s for releases. To the release that survived the reorg it was 81.5 s.

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | dd30d90 | 9,758 | 46 of 46 | 126 of 127 |
| `liars` | dd30d90 | 6,708 | 34 of 35 | 2 of 2 |
| `obstacles` | dd30d90 | 12,000 | 38 of 38 | 8 of 8 |
| `changes` | a393621 | 26,233 | 38 of 38 | 19 of 19 |
| `theft` | a393621 | 11,013 | 29 of 29 | 27 of 27 |
| `upheaval` | d0d15fd | 8,483 | 29 of 29 | 17 of 17 |
| `partitions` | 5ce74c9 | 17,331 | 40 of 41 | 12 of 12 |
| `rivals` | d0d15fd | 17,725 | 34 of 34 | 5 of 5 |
| `flood` | a393621 | 11,957 | 35 of 35 | 4 of 4 |
| `relapse` | a393621 | 9,223 | 27 of 27 | 6 of 6 |
| `deceit` | d0d15fd | 9,155 | 36 of 37 | 15 of 15 |
| `hog` | dd30d90 | 5,560 | 35 of 35 | 2 of 2 |
| `debts` | bbd70f6 | 6,208 | 27 of 27 | 7 of 7 |
| `move` | dd30d90 | 6,530 | 27 of 28 | 13 of 13 |
| `fees` | dd30d90 | 67,342 | 35 of 37 | 6 of 6 |
| `regrowth` | a393621 | 11,555 | 34 of 34 | 7 of 7 |
| `blackout` | d0d15fd | 13,231 | 37 of 38 | 13 of 13 |
| `slips` | a393621 | 6,680 | 27 of 27 | 5 of 5 |
| `tags` | dd30d90 | 10,364 | 27 of 27 | 3 of 3 |
| `denials` | 5ce74c9 | 6,079 | 34 of 34 | 9 of 9 |
| `peak` | 5ce74c9 | 151,487 | 35 of 35 | 2 of 2 |

Every broken check is about time:

| Story | What broke | Cause |
| --- | --- | --- |
| `partitions` | U6: a status and a quote took 4.2 s beside a node that hangs | Each was asked within 0.4 s of a reorg, on a quiet machine. A reader whose two good nodes differ waits for the third. That is [rpc-65](bugs/rpc-65.md), which is open |
| `blackout` | U6: one status took 4.8 s beside a node that hangs | Not traced. The load average was over 130 |
| `deceit` | U6: one audit took 4.5 s through two distant nodes | Not traced. It was in the same minute as that status |
| `liars`, `fees`, `move` | U4, U5: one balance took 3.3 s, and replicas fell over 7 s behind their nodes, in `fees` with 503s | Put down to a lack of CPU, since the load average was between 200 and 830. They were not played again |

`outages`, `move`, `tags`, `regrowth` and `slips` are given as the corrected judge found their records. The lie that `outages` misses needs a field that its record lacks, and is noticed in that of `denials`.
[outside-runs.md](outside-runs.md#the-runs) has the earlier runs at these commits, and the bugs that they found.
