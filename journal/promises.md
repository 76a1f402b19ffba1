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
| P5 | The p99 from finality to delivery is under 30 s at peak, while three honest signers have current nodes, one honest coordinator has a current node nearby, the caps have room, and the ledgers make their blocks on time and include transactions at the coordinator's highest fee | `peak`, and `money.deliveredInTime` through each siege of `outages`, `liars`, `rivals`, `deceit`, `hog`, `fees`, `regrowth` and `changes`. `make sim` |

## Users

| | Promise | Checked by |
| --- | --- | --- |
| U1 | A sender's reference pays once, however it is sent and however often. A reference that only looks like a paid one is refused | `changes.referencesPayOnce`, `errands.paidAsMeant`, and commands that are killed and run again in `outages`. The vectors in `transfer/testdata` |
| U2 | Every answer names a block of each ledger in `as_of`, and is true of exactly those blocks. "None" means none up to them | `named.blocksAreNamed`, `statuses.*` and `views.*AreTrue`: every answer of the API, the commands and the SDK in every story, by hash, on lost branches too |
| U3 | A caller sees its own payment. Sending returns `min_block`, and the clients pass it by themselves | `named.ownPaymentsAreSeen` in every story. In `denials` the command and the SDK pay, and at once read through nodes that lag |
| U4 | A reader that is catching up, or whose newest block is older than `max_head_age`, says that it cannot tell. Only final transfers, and a status page marked `behind`, are still given | `named.blocksAreRecent` and `replicasCatchUp`, with replicas and nodes that are cut off, frozen, wiped and restored |
| U5 | Any other reader that has most of its nodes answers at once. No read needs a signer, and none waits for a block, except that the audit accuses nobody until a source that seems to lag has caught up | `silence.answersAreGiven`, with a limit of 3 s. `noReadWaitsForABlock` stops both ledgers in `denials`, and `noReadNeedsASigner` all signers in `blackout` |
| U6 | Where three nodes are listed, one that lies, lags or hangs changes no answer and costs no wait | U2 to U5, and `views.nothingIsInvented`, in `deceit`, `rivals`, `partitions` and `blackout` |
| U7 | Where an inbox is not a prefix of the other ledger's confirmed outbox, that lane's unfinished transfers are `held`. Ordinary lag does not show as that. After the repair, a `voided` transfer says who got the money | `statuses.statusesAreTrue`, which folds both hashes itself. `named.lagHoldsNothing`. `theft`, `upheaval`, `debts` and `slips` |
| U8 | A receiver that keeps to the three rules of events ends with every true event and no false one, by stream or webhook, from either replica | `merchant.*` in `outages` and `partitions` |
| U9 | What a payment reports is true: exit code 0 names what paid, 2 means that this run sent nothing, and `--final` holds. An amount is never rounded | `answers.commandsAreTrue`, `errands.endsAreTheOrders`, and the refusals in `debts` |
| U10 | A retry gets past its key's own stuck transaction, within `max_fee_gwei`. A command replaces another's only with `--replace-pending`, and a wallet's nonces are left alone | The first in `fees`. The rest not from outside: `internal/txmgr`, `sdk/test` and `lab/e2e` |
| U11 | The web app signs only what its form shows, whatever the API says, and keeps an open order through a crash | Not from outside, which runs no browser: `web/test` and `TestInABrowser` |

## Operators

| | Promise | Checked by |
| --- | --- | --- |
| O1 | The monitor pauses both ledgers on a forgery, a deep reorg or a shortfall, and alerts with evidence. It does not pause an honest bridge | `theft.monitorPauses`, `money.neverPaused`, `slips.lateResumeIsUndone`. A shortfall and a lying node: `internal/monitor` |
| O2 | The audit's verdict is true of the blocks that it names. It names each bad transfer, and no other | `views.verdictsAreTrue`, `money.auditAgrees`, `theft.auditNamesIt`, `relapse` |
| O3 | After the runbook, each honest transfer has ended once and the supply is exactly backed. An admin's command can be repeated, and `--wait` means final | `theft`, `upheaval`, `relapse`, `debts`, `slips`. A Safe and a hardware module: `make test-real` |
| O4 | No role can do more than [SECURITY.md](../SECURITY.md) says. Privileged changes go through a timelock, in public, and a pause stops everything | `money.rolesAreBounded`, `rulesHold`, `changes.guardianCancels`, `theft.pauseStopsEverything`. `contracts/test` |
| O5 | A signer signs only what its own node shows to be final, and serves it until it is delivered. It halts on a deep reorg, and only then | `signers.*`, `theft.signersHaltAndReturn`, `tags` |
| O6 | A move to a successor keeps the token, the backing, debts, used references and spent caps | `move`, `tags` |
| O7 | A crash, or an old or empty disk, loses nothing that was confirmed. The process catches up before it votes or answers | `ledgers.*` and the wipes and restores of every story. A full disk and a loss of power: the packages' tests |
| O8 | No stall outlasts its cause: no stuck transfer, block, backlog or stranger stops the bridge, and it catches up by itself. While it is late, it says why | Every story must drain. `flood`, `obstacles`, `sieges.*`, `answers.healthIsTrue`, `quorums.*`. Readiness and alerts: `make test-real` |
| O9 | `deploy` and `doctor` refuse a set-up that cannot work, and name the cause. No secret is logged | The drills of `move` and `debts`. Real chains and tokens: `make test-real` |

## The last run

`make check-promises` ends with a table, which goes here with its commit. The one that it replaces goes to [outside-runs.md](outside-runs.md).
