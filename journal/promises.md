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

**At 72404626,** after the last fixes, 13 of the 31 stories were played on an otherwise idle machine. Twelve passed, among them the two that had failed in the whole run below. **`outages` broke three checks.**

- Two are one `final` event that "came too soon", and the fault is the check's. A release in Ashgrove's block 87 is final at block 118, which the validators' logs show at 17:09:07.000. The event came 80 ms later.
  The record ends at block 117, so the judge took that height for never reached. The recorder should stop its listeners before it reads the last blocks, and has not been changed yet.
- One look-up of a transaction got 503, "cannot tell whether the transaction is pending or has failed: node_rate is spent", with no fault under way. The answer was true. **What had spent the rate is not traced.**

| Story | Transfers | Checks kept | Planted lies noticed | Minutes | Highest load average | Cores meanwhile |
| --- | --- | --- | --- | --- | --- | --- |
| `gateway` | 7,256 | 57 of 57 | 57 of 57 | 8.1 | 40 | 13.8 of 32 used, 0.0 stolen |
| `amnesia` | 6,924 | 52 of 52 | 6 of 6 | 5.0 | 41 | 16.5 of 32 used, 0.0 stolen |
| `payroll` | 11,820 | 39 of 39 | 10 of 10 | 2.7 | 41 | 20.4 of 32 used, 0.0 stolen |
| `routes` | 796 | 7 of 7 | 20 of 20 | 2.4 | 41 | 19.8 of 32 used, 0.0 stolen |
| `exodus` | 3,796 | 39 of 39 | 7 of 7 | 10.3 | 41 | 10.8 of 32 used, 0.0 stolen |
| `outages` | 19,228 | 49 of 52 | 130 of 130 | 10.0 | 41 | 13.0 of 32 used, 0.0 stolen |
| `partitions` | 17,562 | 44 of 44 | 13 of 13 | 7.9 | 41 | 17.9 of 32 used, 0.0 stolen |
| `deceit` | 9,058 | 39 of 39 | 15 of 15 | 6.0 | 41 | 18.0 of 32 used, 0.0 stolen |
| `repeats` | 5,291 | 38 of 38 | 3 of 3 | 4.6 | 41 | 18.8 of 32 used, 0.0 stolen |
| `fills` | 516 | 8 of 8 | 18 of 18 | 1.9 | 36 | 11.8 of 32 used, 0.0 stolen |
| `accounts` | 1,186 | 12 of 12 | 24 of 24 | 2.3 | 36 | 10.4 of 32 used, 0.0 stolen |
| `denials` | 6,109 | 36 of 36 | 9 of 9 | 3.6 | 41 | 15.0 of 32 used, 0.0 stolen |
| `surge` | 555,330 | 45 of 45 | 3 of 3 | 15.7 | 41 | 15.0 of 32 used, 0.0 stolen |
| All | 644,872 | 465 of 468 | 315 of 315 | 15.7 | | |

**At 46767612,** all 31 stories were played in 29 minutes on an otherwise idle machine of 32 cores. **29 passed, and two failed on one check each.** No money went astray.
Both were faults of the gateway: [outside-float-1](bugs/outside-float-1.md) in `gateway`, and [outside-cancel-1](bugs/outside-cancel-1.md) in `surge`. The one lie that went unnoticed was for the check that had failed already.

| Story | Transfers | Checks kept | Planted lies noticed | Minutes | Highest load average | Cores meanwhile |
| --- | --- | --- | --- | --- | --- | --- |
| `debts` | 6,201 | 29 of 29 | 8 of 8 | 6.8 | 79 | 14.4 of 32 used, 0.0 stolen |
| `exodus` | 3,801 | 39 of 39 | 7 of 7 | 10.2 | 79 | 11.5 of 32 used, 0.0 stolen |
| `peak` | 153,876 | 37 of 37 | 2 of 2 | 11.1 | 79 | 15.1 of 32 used, 0.0 stolen |
| `tags` | 13,025 | 35 of 35 | 8 of 8 | 12.4 | 79 | 16.6 of 32 used, 0.0 stolen |
| `move` | 6,925 | 45 of 45 | 10 of 10 | 9.2 | 58 | 16.2 of 32 used, 0.0 stolen |
| `slips` | 6,466 | 29 of 29 | 5 of 5 | 9.0 | 49 | 18.1 of 32 used, 0.0 stolen |
| `surge` | 555,240 | 44 of 45 | 3 of 3 | 16.8 | 79 | 14.3 of 32 used, 0.0 stolen |
| `regrowth` | 11,530 | 36 of 36 | 7 of 7 | 10.6 | 49 | 18.2 of 32 used, 0.0 stolen |
| `outages` | 19,349 | 52 of 52 | 130 of 130 | 10.4 | 49 | 18.0 of 32 used, 0.0 stolen |
| `relapse` | 9,172 | 29 of 29 | 6 of 6 | 7.7 | 49 | 18.7 of 32 used, 0.0 stolen |
| `theft` | 10,437 | 32 of 32 | 33 of 33 | 9.6 | 49 | 18.8 of 32 used, 0.0 stolen |
| `fees` | 47,096 | 39 of 39 | 6 of 6 | 8.1 | 49 | 18.7 of 32 used, 0.0 stolen |
| `gateway` | 7,124 | 56 of 57 | 56 of 57 | 8.1 | 51 | 18.8 of 32 used, 0.0 stolen |
| `changes` | 26,813 | 42 of 42 | 24 of 24 | 5.7 | 51 | 18.7 of 32 used, 0.0 stolen |
| `upheaval` | 8,310 | 31 of 31 | 20 of 20 | 6.4 | 51 | 18.8 of 32 used, 0.0 stolen |
| `flood` | 8,553 | 37 of 37 | 4 of 4 | 4.6 | 51 | 18.8 of 32 used, 0.0 stolen |
| `amnesia` | 7,039 | 52 of 52 | 6 of 6 | 5.0 | 51 | 19.0 of 32 used, 0.0 stolen |
| `rivals` | 17,583 | 36 of 36 | 5 of 5 | 7.5 | 206 | 19.4 of 32 used, 0.0 stolen |
| `partitions` | 17,267 | 44 of 44 | 13 of 13 | 7.8 | 206 | 19.2 of 32 used, 0.0 stolen |
| `deceit` | 9,063 | 39 of 39 | 15 of 15 | 6.1 | 231 | 19.8 of 32 used, 0.0 stolen |
| `obstacles` | 10,569 | 40 of 40 | 8 of 8 | 4.2 | 247 | 20.4 of 32 used, 0.0 stolen |
| `laggards` | 28,099 | 36 of 36 | 4 of 4 | 5.4 | 247 | 20.2 of 32 used, 0.0 stolen |
| `payroll` | 11,959 | 39 of 39 | 10 of 10 | 2.8 | 264 | 21.1 of 32 used, 0.0 stolen |
| `routes` | 791 | 7 of 7 | 20 of 20 | 2.3 | 273 | 20.2 of 32 used, 0.0 stolen |
| `fills` | 501 | 8 of 8 | 18 of 18 | 1.9 | 273 | 18.8 of 32 used, 0.0 stolen |
| `accounts` | 1,131 | 12 of 12 | 24 of 24 | 2.3 | 273 | 16.6 of 32 used, 0.0 stolen |
| `blackout` | 13,144 | 43 of 43 | 14 of 14 | 5.8 | 273 | 19.9 of 32 used, 0.0 stolen |
| `liars` | 6,773 | 37 of 37 | 3 of 3 | 2.2 | 268 | 15.6 of 32 used, 0.0 stolen |
| `hog` | 6,816 | 37 of 37 | 3 of 3 | 4.0 | 273 | 17.7 of 32 used, 0.0 stolen |
| `denials` | 6,109 | 36 of 36 | 9 of 9 | 3.8 | 273 | 16.4 of 32 used, 0.0 stolen |
| `repeats` | 5,277 | 38 of 38 | 3 of 3 | 4.6 | 273 | 12.4 of 32 used, 0.0 stolen |
| All | 1,036,039 | 1,116 of 1,118 | 484 of 485 | 29.3 | | |
