# What users and operators rely on

A broken row is a **bug** if money goes astray or is paid twice, an answer is false of the blocks that it names, data is lost, a theft is not
paused, or a stall outlasts its cause. Being late outside P5's conditions is a **limit**, and is stated once in [docs/limits.md](../docs/limits.md).
A claim that no program can keep is **withdrawn**, with its proof. P1 to P5 cannot be withdrawn. Any other row changes when the design does, and
[old-promises.md](old-promises.md) says what became of each row of the earlier list.

`make check-promises` runs [a second client and judge](../lab/outside/README.md) that know the bridge only by its documents. Below, `money.endedOnce`
is one of its checks in `lab/outside/judge`, and `theft` one of its stories. Each check must also notice lies that are planted in the record.
The promises of routes, fills, fees in dollars, accounts and failover are [listed with their checks](../lab/outside/README.md#routes-fills-fees-accounts-and-failover).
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
| U10 | A retry gets past a stuck transaction of its key, within `max_fee_gwei`. A command does so only with `--replace-pending`, even if an earlier run of the same command sent it. The libraries need no flag, and leave a wallet's nonces alone | The command with the flag, in `fees`. The rest not from outside: `internal/chain/txmgr`, `sdk/test` and `lab/e2e` |
| U11 | The web app signs only what its form shows, whatever the API says, and keeps an open order through a crash | Not from outside, which runs no browser: `web/test` and `TestInABrowser` |
| U12 | A reference whose cancellation is final is never paid. If a payment gets there first, `cancel` says so. Nobody can cancel another's | `changes.contestsHaveOneWinner`, `referencesAreTrue`, `money.rulesHold` |
| U13 | An order whose reference has paid another recipient or amount is never called paid. It is refused as a conflict once that payment is final | `changes.contestsHaveOneWinner` for the SDK, and a drill of `move` for the command |
| U14 | An account can have any number of batches in flight, in any order and through reorgs. Each pays all of its orders or none. In a sponsor's batch, a bad order is passed over | `money.batchesStandAlone` in every story, `changes.referencesPayOnce`, `money.rulesHold`. G5 for the sponsor's other orders |
| U15 | Each debt has its own range in its creditor's line, and the oldest is paid first. A transfer says exactly how much of it is paid, struck and owed | `money.debtsArePaidInOrder`, and `statuses.statusesAreTrue`, which follows the ranges itself. `debts`, `slips` |

## A company's gateway

Every story of this table runs while replicas, the database and nodes fail, and while reorgs drop the gateway's transactions.

| | Promise | Checked by |
| --- | --- | --- |
| G1 | A payment that was acknowledged is on disk, and ends once: paid, refunded, owed, or unpaid for a reason that is true. A request that got a 4xx other than 429 moves nothing, and nothing moves without a request | `gateway.acknowledgedEndOnce`, `nothingIsUnrequested`, `pendingRefusalsAreGiven` and P1 to P3, in `gateway`, `amnesia` and `surge` |
| G2 | One idempotency key and body give one payment, at any replica, singly or in a batch, and at the same moment. Another body is a 409, and so is the same order or `ledger_reference` under another key. No limit refuses a stored key | `gateway.keysGiveOnePayment`, and the drills of `gateway`. After the retention: `internal/services/gateway` |
| G3 | A status is true of the blocks in its `as_of`. `succeeded`, `refunded`, `voided`, `failed` and `cancelled` never change | `gateway.reportsAreTrue` and `endsNeverChange`, for every answer, event and post. `voided`: `internal/services/gateway` |
| G4 | A payment whose cancellation was confirmed is never paid, and a queued one can be cancelled | `gateway.cancelledIsNeverPaid`, with cancellations that race the batch |
| G5 | A customer's signed order moves her money once, also if somebody else submits it too. A bad order fails, and holds up no other | `gateway.acknowledgedEndOnce`, for deposits and burns |
| G6 | An instant payment with `instant_only` comes from the float, and is never minted early or made a deposit. The float is refilled. While it is short, instant payments wait in order and others go on | `gateway.instantsComeFromTheFloat`, `shortFloatKeepsOrder`, `money.balancesAddUp` |
| G7 | Nothing is sent until the screening hook allows it, and payments wait while the hook is down | `gateway.screeningComesFirst` |
| G8 | Each change from `sent` on makes an event with a rising number, and a reader of `/v1/events` misses none. Lists have each matching payment once, in order, with its text unchanged | `events.feedMissesNothing`, `gateway.listsAreWhole`, `keysGiveOnePayment` |
| G9 | Any replica answers while the database does, and another takes over sending. With a synchronous standby, losing the primary loses nothing | `gateway.requestsAreAnswered`, and G1 through the promotion in `gateway`. A loss of power: [gateway-power-cuts.md](gateway-power-cuts.md) |
| G10 | A gateway on an old or empty database stops. After `gateway recover`, every request can be sent again, and one that was paid keeps its ID and transaction and is not paid twice | G1 to G8 in `amnesia`, which also kills the command |
| G11 | An API key can do only what its scopes and limits allow, and daily limits are exact across replicas. Bad input is refused by name | The drills of `gateway`. A full queue: `internal/services/gateway` |
| G12 | The gateway carries 1,500 + 1,500 payments a second with P5, under Ethereum's limits and while machines fail. [That rate lasts about ten minutes](../docs/limits.md#when-transfers-are-on-time) | `sieges.surgeIsCarried`, for three minutes |

## Payrolls, webhooks and books

| | Promise | Checked by |
| --- | --- | --- |
| B1 | `trestle pay` pays each row once, with a key or through a gateway, however often it is stopped, and however the file is reordered, lengthened or saved. Losing the results changes nothing | `payrolls.rowsArePaidOnce` and P1 and P2, in `payroll` |
| B2 | A file with a bad row, a changed row or another payer is refused whole. `--earlier-payer` pays only the rest | The same, and the drills of `payroll` |
| B3 | A row is called `paid` only once it has arrived in a final block, and exit code 0 means that all have | `payrolls.resultsAreTrue`, for every results file, those of killed runs included |
| B4 | A webhook gets every event, signed with each secret, and one payment's events in order. A retry has the same ID and body, also from another replica of a gateway, and respects `Retry-After`. So a receiver may skip an ID that it has handled | `events.webhookTellsEveryChange`, `webhooks.*`, and U8. The receivers do skip |
| B5 | Every figure of an account's statement is true of the blocks that it names, and no reorg undoes a final one | `books.statementsAreTrue`, which works each out again, all through `outages`, `move`, `blackout` and `gateway`. After a repair or in a wind-down: `internal/services/api` |
| B6 | A list that is filtered by account, time, direction, stage or lateness has all that matches and nothing else. An export has every transfer once | `books.filtersAreExact` and `exportsAreWhole`, in the same stories |
| B7 | A gateway's statement counts each final movement and all gas once, or says which blocks it lacks. Its lines add up to it, and a user's text in them stays text | `treasury.statementsAddUp`, in `gateway`. In `amnesia` every statement says that it lacks blocks, so its figures are not judged |

## Operators

| | Promise | Checked by |
| --- | --- | --- |
| O1 | The monitor pauses both ledgers on a forgery, a deep reorg or a shortfall, and alerts with evidence. It does not pause an honest bridge | `theft.monitorPauses`, `money.neverPaused`, `slips.lateResumeIsUndone`. A shortfall and a lying node: `internal/services/monitor` |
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
| O12 | A loss that nobody makes good is shared. A wind-down takes no deposit, signers endorse only the true total, and every claim is paid at one ratio in any order | `move.lossIsShared` for each kind of claim. `exitsShareAlike` in `exodus`, through a gateway, with faults and a second loss |
| O13 | The Minter takes one delivery a block. No rival, listed in the Slot or not, can keep a listed coordinator from serving every lane | `money.oneMintBatchABlock`, `rulesHold`, `sieges.noLaneStarves`, and P5 in `rivals` and `liars` |
| O14 | A takeover from version 1 keeps its balances, debts, paid references and the services' stored data | Not from outside: `contracts/test/Takeover.t.sol` and `make test-real` |
| O15 | With an issuer's token, a deposit that the issuer stops waits or is refunded, and the monitor pauses if anyone else mints | Not from outside: `make test-real` and `internal/services/monitor` |

## The last run

`make check-promises` ends with a table, which goes here with its commit. The one that it replaces goes to [outside-runs.md](outside-runs.md).

**At a12d2b85**, every story but `peak` and `surge` was played on 18 cores that CI was using too. **Eleven passed and thirteen failed, and the failures have not been traced.**
Most broke the limit of 3 s on answers, or had no answer: 319 questions went unanswered in `deceit` and 214 in `blackout`, some of them allowed. `fees` broke several checks, among them "no accepted transaction is lost".
Some planted lies went unnoticed. [outside-gateway.md](outside-gateway.md) has an earlier run of `surge`.

| Story | Transfers | Checks kept | Planted lies noticed | Highest load average |
| --- | --- | --- | --- | --- |
| `tags` | 15,679 | 35 of 35 | 8 of 8 | 627 |
| `exodus` | 3,603 | 39 of 39 | 5 of 5 | 627 |
| `outages` | 10,156 | 50 of 52 | 129 of 130 | 627 |
| `regrowth` | 11,736 | 35 of 36 | 6 of 7 | 627 |
| `slips` | 6,765 | 28 of 29 | 5 of 5 | 627 |
| `partitions` | 15,592 | 43 of 44 | 11 of 12 | 627 |
| `move` | 7,985 | 44 of 45 | 10 of 10 | 627 |
| `theft` | 17,155 | 30 of 31 | 27 of 27 | 627 |
| `fees` | 35,728 | 35 of 39 | 0 of 6 | 627 |
| `relapse` | 9,452 | 29 of 29 | 6 of 6 | 590 |
| `rivals` | 17,651 | 35 of 36 | 5 of 5 | 494 |
| `gateway` | 7,517 | 56 of 56 | 49 of 49 | 379 |
| `debts` | 6,110 | 28 of 29 | 8 of 8 | 344 |
| `flood` | 8,709 | 36 of 37 | 4 of 4 | 344 |
| `upheaval` | 7,828 | 31 of 31 | 17 of 17 | 333 |
| `amnesia` | 6,997 | 51 of 51 | 4 of 4 | 256 |
| `payroll` | 12,293 | 39 of 39 | 7 of 7 | 226 |
| `changes` | 26,788 | 41 of 42 | 24 of 24 | 226 |
| `deceit` | 8,993 | 38 of 39 | 15 of 15 | 226 |
| `blackout` | 13,437 | 42 of 43 | 13 of 13 | 216 |
| `obstacles` | 11,362 | 40 of 40 | 8 of 8 | 193 |
| `hog` | 6,885 | 37 of 37 | 3 of 3 | 180 |
| `denials` | 6,181 | 36 of 36 | 9 of 9 | 180 |
| `liars` | 6,489 | 37 of 37 | 2 of 2 | 180 |
| All | 281,091 | 915 of 932 | 375 of 384 | |

### The run before

**From 23df244 to 360c0e1**, every other story was played, three at a time, on 32 cores that other work had overloaded. There has been no run at one commit on an idle machine.
The table has each story's last run. Those had 315,538 transfers and kept 763 of 773 checks, and the judge noticed 320 of 321 planted lies.
No money went astray, and no answer was false of its blocks. **`peak` did not reach its load, so this run does not show P5 at peak.**

| Story | Commit | Transfers | Checks kept | Planted lies noticed |
| --- | --- | --- | --- | --- |
| `outages` | 360c0e1 | 19,691 | 47 of 48 | 130 of 130 |
| `liars` | ec02ce4 | 6,529 | 37 of 37 | 2 of 2 |
| `obstacles` | f52148f | 10,761 | 40 of 40 | 8 of 8 |
| `changes` | 6af2bfd | 25,894 | 41 of 42 | 24 of 24 |
| `theft` | 23df244 | 10,469 | 31 of 31 | 27 of 27 |
| `upheaval` | 0c2c2b4 | 8,107 | 29 of 31 | 17 of 17 |
| `partitions` | ec02ce4 | 17,671 | 43 of 43 | 12 of 12 |
| `rivals` | 6af2bfd | 17,763 | 35 of 36 | 5 of 5 |
| `flood` | 0c2c2b4 | 8,667 | 37 of 37 | 4 of 4 |
| `relapse` | f52148f | 9,234 | 28 of 29 | 6 of 6 |
| `deceit` | f52148f | 8,974 | 39 of 39 | 15 of 15 |
| `hog` | 6af2bfd | 6,818 | 36 of 37 | 3 of 3 |
| `debts` | 23df244 | 6,229 | 29 of 29 | 8 of 8 |
| `move` | 0c2c2b4 | 6,991 | 42 of 42 | 10 of 10 |
| `fees` | 360c0e1 | 45,660 | 39 of 39 | 6 of 6 |
| `regrowth` | 0c2c2b4 | 11,667 | 35 of 36 | 7 of 7 |
| `blackout` | 360c0e1 | 13,237 | 40 of 40 | 13 of 13 |
| `slips` | 23df244 | 6,820 | 29 of 29 | 5 of 5 |
| `tags` | 6af2bfd | 13,406 | 35 of 35 | 8 of 8 |
| `denials` | 360c0e1 | 6,132 | 36 of 36 | 9 of 9 |
| `peak` | 0c2c2b4 | 54,818 | 35 of 37 | 1 of 2 |

Every broken check is about time. Each came under overload, but none has been shown to go away on an idle machine.

| Story | What broke | Load average |
| --- | --- | --- |
| `changes`, `hog`, `relapse`, `regrowth`, `outages` | U5: `trestle status` of a delivery took 3.0 to 5.3 s, six times in all. Those in the first two had 7,022 and 4,014 transfers. One of 3,000 takes a second of CPU | 90, 150, 300, 300, 310 |
| `rivals` | U5: both replicas were behind for about 25 s. A replica of another network stalled in the same seconds | 510 |
| `upheaval` | U4, U5: one replica fell 9 s behind its nodes, and refused three quotes | 220 |
| `peak` | The player could send only a third of its 300 + 300 transfers a second, so the lie that halves the rate went unnoticed too. Both replicas were 8 s late with a block | 210 to 440 |

`slips`, `tags` and `changes` are given as the corrected judge found their records. Four stories were played twice: `deceit` after
[a fix of the product](outside-runs.md#a-liar-beside-two-nodes-that-lag), `move` and `outages` after mistakes in the player, and `fees` after
[a change of its batches](outside-runs.md#what-the-port-to-the-permanent-contracts-changed-in-this-check).
