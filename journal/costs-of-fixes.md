# What fixes cost

## The fixes up to ac5efac

e0e8e67 and ac5efac played the shortened `gateway` of [the comparison below](#the-gateways-fixes-up-to-e0e8e67), by the same commands: in turn, three times each with no warm-up, on 32 virtual AMD EPYC cores that ran nothing else.
The 62 commits between them include the longer notes of [depot-8b](bugs/depot-8b.md), the repair's mark of [yard-1c](bugs/yard-1c.md), and changes to the gateway's store and the coordinator's planner. No later commit was timed.

| Median (range) | e0e8e67 | ac5efac |
| --- | --- | --- |
| Acknowledgement p99, ms | 55 (55 to 67) | **78** (69 to 80) |
| Mint p99, s | 10.13 (10.10 to 10.14) | 10.11 (10.11 to 10.13) |
| Release p99, s | 11.94 (11.93 to 11.96) | 11.98 (11.96 to 11.98) |
| Brindle's mean gas a block, millions | 33.97 (33.89 to 34.26) | **34.57** (34.50 to 34.79) |
| Ashgrove's | 31.50 (31.43 to 31.50) | 31.56 (31.47 to 31.64) |
| CPU of the busier gateway, s | 128 (127 to 129) | **144** (136 to 145) |
| Of the other | 65 (64 to 71) | 73 (71 to 74) |
| Of their database | 42 (41 to 42) | 45 (44 to 46) |
| The cores' wait for their host, s | 5 (3 to 14) | 58 (32 to 62) |
| Runs that passed | 3 of 3 | 3 of 3 |

No run failed, and each ended all 252,005 payments once. Every run of ac5efac acknowledged more slowly than any of e0e8e67, though within the 100 ms limit, and its busier gateway used more CPU, by 12% at the median.
Its cores also waited longer for their host in every run, so these runs cannot say how much of either rise is due to the fixes. Neither was traced.

Brindle's rise of 600,000 gas a block is, by calculation, about 400 for each of the 1,500 orders a second. The two bugs' entries predict about 350: 320 for the note, and 33 for the mark in a batch of 500. The difference is within the runs' spread.
With the 500 of the comparison below, an order costs about 900 gas more than in the long runs, which were not played again. [The figures](earlier-figures.md#for-longer-than-ten-minutes) calculate from that what Brindle's blocks can sustain.

## The gateway's fixes up to e0e8e67

04dd7b2 and e0e8e67 played a shortened `gateway` in turn, three times each with no warm-up, on 32 virtual AMD EPYC cores that ran nothing else.
The 35 commits between them include [yard-12b](bugs/yard-12b.md), [depot-9](bugs/depot-9.md) and [queue-1](bugs/queue-1.md) to [queue-6](bugs/queue-6.md). The scenario has no standby database, screening hook or webhook, so it does not time those.

```sh
make build
sed -e 's/^duration = .*/duration = "84s"\ndrain = "150s"/' -e '/^\[ashgrove\]/a confirmations = [2, 3, 4]' lab/scenarios/gateway.toml > short.toml
bin/trestle-lab run short.toml --out result
```

| Median (range) | 04dd7b2 | e0e8e67 |
| --- | --- | --- |
| Acknowledgement p99, ms | 49 (43 to 156) | 58 (47 to 81) |
| Mint p99, s | 10.11 (10.10 to 10.13) | 10.12 (10.11 to 10.13) |
| Release p99, s | 11.94 (11.94 to 11.96) | 12.00 (11.96 to 12.00) |
| Brindle's mean gas a block, millions | 33.29 (33.11 to 33.37) | **34.04** (33.85 to 34.15) |
| Ashgrove's | 30.76 (30.58 to 30.83) | **31.74** (31.35 to 31.95) |
| CPU of the busier gateway, s | 140 (138 to 151) | 130 (122 to 130) |
| Of the other | 63 (62 to 68) | 68 (65 to 72) |
| Runs that passed | 2 of 3 | 3 of 3 |

Every run ended all 252,005 payments once. The first of 04dd7b2 failed the 100 ms limit. The cores waited 198 s for their host in that run, 117 s in the one with 81 ms, and at most 31 s in the others.

Brindle's rise is about 500 gas an order. Its means include the blocks before the first mint, so the docs add the rise to the long runs' figures.
Ashgrove's rise was not traced. The smaller batches of queue-1 are a possible cause.

## The fixes up to 9d57691

This is the record as it stood at 9d57691. Most of the costs in availability went with [the redesign of answers](answers.md),
and [docs/limits.md](../docs/limits.md) has what users still meet.

The figures in [measured-version-1.md](measured-version-1.md) were from before the fixes that `journal/bugs/*.md` record, except for the gas table. Each figure here is one run, pinned to some cores
of a machine that was doing other work. Times are the p99 of mints and of releases. The figures of 7c56a28 are its recorded ones, from 32 cores, so
the last column is the fairer comparison.

| Scenario | Commit, cores | After the fixes | Earlier, with the first of them | 7c56a28 | Just before the fixes, on 8 cores |
| --- | --- | --- | --- | --- | --- |
| `peak` | d154c8f, 8 | **6.3 s** and 13.0 s | 4.6 s and 12.7 s | 2.5 to 3.5 s, and 12.6 to 12.8 s | 3.6 to 4.6 s, and 12.6 s |
| `default-limits` | e7ea31b, 8 | | 10.5 s and 12.7 s | | |
| `failover`, worst minute | f9ba8a1, 8 | 8.2 s and 19.0 s | 6.6 s and **26.5 s** | 6.3 s and 19.3 s | 6.6 s and 25.7 s |
| `hosted-nodes` | f9ba8a1, 8 | 7.6 s and 14.7 s | 6.5 s and 14.6 s | | 6.6 s and 14.5 s |
| `slow-rival` | 9a84c2f, 8 | **10.4 s** and 21.7 s | 10.0 s and 21.7 s | releases 70 to 83 s | at most 7.4 s and 23.6 s |
| `far-nodes` | d154c8f, 8 | 1.0 s and 2.0 s | 1.0 s and 2.0 s | releases 81 s | 1.0 s and 2.0 s |
| `lagging-reorg`, whose quorum needs a signer that is 40 s behind | d154c8f, 8 | **49.4 s** and **26.4 s** | 44.8 s and 13.5 s | | |
| `flood`, for ordinary mints behind 200,000 deposits in their lane | d154c8f, 8 | **49 s** and 13.3 s | 55 s and 12.4 s | mints stopped for good | |
| `mixed-peak`, slowest while three honest signers are up | e022b56, 12 | | 5.0 s and 25.0 s | 5.4 s and 25.9 s | |

Each of those runs passed, and `too-shallow` fails at d154c8f, as it must. In the runs of the third column, other work used the same cores, so they do not show how much of
a rise is due to the fixes. In `lagging-reorg` the ledger took 9.6 s to apply the reorg, against 5.7 s earlier. That fits [F7](bugs/F7.md) as the cause of the later releases,
but it was not traced.

These later runs each had 8 cores of their own, on a machine whose other cores were busy. All passed, and `too-shallow` failed at both commits, as it must.
Since 41f1f93 the coordinator and packages that the other services use have had fixes, which these runs do not cover.
After the coordinator's last fix only `peak` was run again, at 9dad34a, and passed with 6.8 s and 13.2 s. `mixed-peak` passed just before it, at c01965f, on 16 cores.
Its p99 over the whole run, in part of which fewer than three honest signers are up, was 35.3 s and 44.9 s. The only change to the contracts is a field in a repair's log.
Mints were slower at 41f1f93 than at ee10c79 in every pair, and one run each cannot say whether the fixes did that.

| Scenario | At 41f1f93 | At ee10c79 |
| --- | --- | --- |
| `peak` | 6.3 s and 12.9 s | 5.5 s and 12.7 s |
| `default-limits` | 11.3 s and 12.8 s, at 8511a00 | 10.4 s and 12.7 s |
| `failover`, worst minute | 8.3 s and 17.8 s | 6.5 s and 17.7 s |
| `hosted-nodes` | 8.5 s and 14.9 s | 6.5 s and 13.9 s |
| `slow-rival` | 10.3 s and 21.6 s | 5.5 s and 19.8 s |
| `far-nodes` | 1.1 s and 2.0 s | 1.0 s and 2.1 s |
| `lagging-reorg` | 47.5 s and 20.1 s. To the release that survived the reorg, 81.7 s | |
| `flood` | 49.4 s and 13.1 s | |

| Gas under Osaka | 7c56a28 | Now |
| --- | --- | --- |
| Plain deposit with a reference | 62,462 | 100,990 |
| Plain burn with a reference | 54,952 | 93,292 |
| Mint to a new holder, and to an existing one | 29,939 and 12,839 | 30,702 and 13,674 |
| Release to a new holder, and to an existing one | 28,360 and 11,260 | 29,635 and 12,608 |

A repair costs 440 gas more for each debt that it strikes or restores, since `DebtVoided` gives what is still owed ([api-98](bugs/api-98.md)).

The main costs in availability are these. Each bug's file has its own.

- The client, the audit, the admin's commands and the API answer only when more than half of their listed nodes agree on a recent block. Two nodes therefore
  tolerate no failure, and an idle ledger needs a longer `max_head_age`. The API sends every request to all of its nodes.
- The client, the audit and the admin's commands send every request to all of their nodes too. With two of three out of reach, they confirm nothing.
  They are as slow as the middle node: with all of them 500 ms away and 2 s blocks, a command took 6 to 10 s.
- A status that is not final, a balance, a quote, a refusal, `audit` and `admin status` wait for a new block, up to 12 s, and cannot tell while a ledger is halted.
  On Ashgrove that is one block more if the question comes between a block's stamp and its arrival ([outside-19](bugs/outside-19.md)).
- While three signers are out of reach, the client and the API deny nothing, and the client gives no balance, quote or refusal. The SDK's balances and refusals wait for a new block.
- If another command with its key takes its nonce, an admin's call other than a pause or a cancellation comes six blocks later.
- Without three signers' time, as by the flags, `admin --send` pays for a transaction and waits for its block on each ledger that needs no call.
- On a ledger that idles, the client waits 40 s for a block before those answers, and then cannot tell. `audit` and `admin` wait 30 s
  for a block there, and then cannot tell too. `admin --send` pays for an empty transaction to get one. With `--config`, both ask the signers for the time, for up to 2 s.
  An admin's fee rises there every 15 s, even if the ledger is only halted, and so does `deploy`'s on any ledger without blocks.
  While two listed nodes differ, not even a final transfer has a status.
  Before a client raises the fee of a payment that it knows only by its hash, a node that hangs costs it 15 s more, and two cost 20 s. It raises none while two nodes give no pending nonce, unless both are down. A node that answers with an error, such as a rate limit or a 503, is not down.
  A replacement transaction is offered to every node twice. If two nodes differ on a tip, an estimate or a nonce, the third is awaited for 4 s.
- A wallet that pays its own address signs once more if it has never sent a transaction on that ledger ([clients-81](bugs/clients-81.md)). One that cannot sign messages is refused until it has ([sdk-63](bugs/sdk-63.md)).
  Except through a WebSocket, the SDK says "not known" of a deposit under a late finality tag, and does not send it ([sdk-59](bugs/sdk-59.md)).
- "No such transfer" waits for a new block, and refusing a used reference waits for finality.
- The API's 404s and empty lists take up to 17 s, and are 503s on an idle ledger. The SDK gives a lookup on a hung replica 30 s, where it was 10.
  A replica denies at most 25 hashes a second by default, which is half of `node_rate`. Busy clients share half of its burst.
- A replica that hears no more than half of the signers at its own block is behind whenever the next is late. On a ledger that idles, that is after 16 s at most.
- Under a finality tag, a replica that starts during a stall calls it `degraded` for a minute.
- Under a finality tag, the API, the client and the admin's commands read one more header from each node whenever they read the tag.
- Under a tag, they and the signers also link it to their block by hashes. The API reads every header back to the tag before it starts. Without EIP-2935, or with a tag over 8,191 blocks back,
  so does each command, which then takes as long as a provider's rate limit needs ([rpc-35](bugs/rpc-35.md), [rpc-38](bugs/rpc-38.md)).
- The client and `trestle admin` link each block that an answer names, with two requests to each node. For one over 8,191 back, or without EIP-2935, they also read a header for each confirmation
  of the deepest lane, or for each block that the tag is behind ([rpc-36](bugs/rpc-36.md)).
- Under a tag, or for a block from before the confirmations last changed, the client and the SDK read every header since that block from an HTTP node that keeps no old states, bar the last 8,191.
  Over 20,000, they cannot tell. A WebSocket avoids it ([rpc-37](bugs/rpc-37.md), [rpc-53](bugs/rpc-53.md)).
- A retired bridge's client cannot tell by hash what a later Vault's payment of any debt did, and a wait for that hash lasts until its timeout ([rpc-61](bugs/rpc-61.md)).
- If the nodes refuse a transaction's receipt, a retired bridge's client gives its status only if it is from before the handover's block and they still have its state. Ask by ID ([rpc-64](bugs/rpc-64.md)).
- A successor's API answers 503, for good, for the hash of a transaction that ended an inherited debt, even if that has transfers of its own ([rpc-63](bugs/rpc-63.md)).
- Over HTTP, a denial of a transaction takes over 20 more requests to each node, and over 1,000 on a quiet ledger ([rpc-40](bugs/rpc-40.md), [rpc-54](bugs/rpc-54.md)).
  A replica then denies about three hashes a second by default ([api-90](bugs/api-90.md)).
- A resume can be undone, and have to be sent again, if it was prepared before the other ledger's last pause ([monitor-16](bugs/monitor-16.md)), or before a loss ([monitor-34](bugs/monitor-34.md)).
- A forced resume waits up to 10 s on each ledger for logs, and cosigners get other calldata if only some can read them ([monitor-75](bugs/monitor-75.md)).
- Every audit and every plan matches all past incidents, at 12 requests or more each ([recovery-74](bugs/recovery-74.md)). One that repeated a creditor's payout can cost minutes ([recovery-77](bugs/recovery-77.md)).
  Once a forged debt has been voided, each payment of a debt to that creditor adds a request ([recovery-83](bugs/recovery-83.md)).
- For about 90 s after a forged delivery, the API's pages with an unconfirmed or reorged transfer of that lane are 503s ([outside-21](bugs/outside-21.md)).
  So are those with a `signing` or `ready` one, until the source's next block ([api-96](bugs/api-96.md)). Both last until the repair if any signer is not listed, or has not been heard on the replica's branch since, or not for 4,096 blocks ([api-115](bugs/api-115.md), [api-116](bugs/api-116.md), [api-117](bugs/api-117.md)).
  So they do if the signers have changed since that delivery, or the index was built since ([api-112](bugs/api-112.md)), or the list of feeds is out of date ([api-118](bugs/api-118.md)). The runbook rotates stolen keys before the repair, so expect this after every theft of keys.
- After any repair of a successor, the retired bridge's API needs its nodes to show an inherited debt. After a wrong one, pages with that creditor's payouts, lists too, can be 503s for good ([api-87](bugs/api-87.md), [api-97](bugs/api-97.md)).
- Events give no end for a true debt that a repair has struck, unless it is restored and paid. Ashgrove's events can wait for a restoration to be final, if the reader is behind or the strike was not final yet ([api-102](bugs/api-102.md)).
  A struck payout that may have been paid in full is a 503 until it is restored, and the client may not tell either ([api-108](bugs/api-108.md), [clients-103](bugs/clients-103.md)).
  After a handover with a forgery unrepaired, a payout that the successor may have struck is a 503 for good ([api-107](bugs/api-107.md)).
- The API gives its nodes 2 s for a receipt, and then 4 s for a second try.
- A sponsored call that loses ten nonces to other programs ends as unconfirmed.
- Between the two ends' repairs, the API can refuse to show some debts, and hold back its events.
- The client makes three requests to each signer where it made one, and an answer that is not final waits for the heads of three. After a reorg to a shorter branch, that takes about 10 s more ([clients-72](bugs/clients-72.md), [clients-73](bugs/clients-73.md)).
- After signers restart, such an answer waits until three have read a block, and about a second more ([clients-69](bugs/clients-69.md), [outside-26](bugs/outside-26.md)).
- The client gives up on that after 30 s ([clients-79](bugs/clients-79.md)). `audit` and `admin` with `--config`, and the SDK, wait for the signers' heads too, for 30 s if three do not give true ones. The SDK makes one or more requests to the API for that.
- An admin's call that loses its nonce reads the blocks since it was sent, and waits while the nodes withhold those or its receipt. A pause or a cancellation spends up to 1 s on the blocks ([clients-66](bugs/clients-66.md)).
  If an old state that the search needs is missing for a minute, the command ends, and must be run again ([clients-92](bugs/clients-92.md)).
  A command that is repeated through a node that has not seen its first run makes its call again ([clients-97](bugs/clients-97.md)). Executing a timelocked change takes 2,400 more gas ([clients-99](bugs/clients-99.md)).
- A struck payout that a forgery may have made good has no status, and an API page that holds it is a 503 ([clients-71](bugs/clients-71.md)).
  So it is for payouts that a later restoration may have mixed up with it ([api-88](bugs/api-88.md)). The client has no status for the refund that stands among surplus copies of a deposit ([clients-74](bugs/clients-74.md)).
- Every payment reads all of its sender's batches.
- A signer that starts beside a halted or idle destination abstains until its next block.
- A signer signs no deposit, even under Ashgrove's tag, while Brindle is stalled, or its Brindle node is down, and is late by as much as that node is over 10 s behind. It reads
  two more headers for each of Brindle's blocks, and keeps up to 9 MB of checkpoints that wait.
- Each delivery to the Minter costs about 18,000 more gas, and a coordinator makes one more call for each of its blocks. Whoever wins those blocks can waste a few
  with parts, until the coordinators have announced what is waiting. An announcement that no coordinator can serve takes about one block in six from the remittances.
- For three blocks after Brindle's base fee was above 51 gwei, a rival that wins every block can still use small parts. At 49 and 55 gwei in turn, that made the p99 95 s in place of 51 s ([contracts-24](bugs/contracts-24.md)).
- A coordinator that distrusts a rival pays for each block of the Minter that it loses, for up to 64 blocks. The least daily cap is 312,500.
- `audit --full` makes two more requests for each block of Ashgrove whose state the nodes have.
- If the dollar limits the size of a transfer, a handover takes a transaction for each 50 to 100 times that limit, and neither Vault is in service meanwhile.
- A move runs the audit, and waits for any repair that is due. Under a doubt, a resume needs a forced repair first. A repair of one end alone can raise one for 25 hours.
- A paid debt spends the caps a second time, and costs about 6,000 more gas. A repair costs up to 45,000 more, and 22,000 for each debt that it voids.
- A coordinator repeats each call of state at all of its nodes, and starts afresh when they contradict the one that it follows ([rpc-4](bugs/rpc-4.md)).
- A standby that takes over at the Vault from a rival that is still delivering tips half as much again for its first batches ([coordinator-18](bugs/coordinator-18.md)).
- A coordinator that a rival has let down competes for full blocks for the next 64, which wastes space if that was its twin ([coordinator-26](bugs/coordinator-26.md)).
- In blocks that are too small, two coordinators crowd each other for three blocks before one gives way ([coordinator-27](bugs/coordinator-27.md)).
- While Ashgrove's blocks stay full, releases tip an eighth more than the crowd, and 2.25 times its tip after a block that shut them out ([coordinator-63](bugs/coordinator-63.md), [outside-12](bugs/outside-12.md)).
- A coordinator reads the tip of a full block that left batches out four more times, and tips more if most of its nodes lag ([coordinator-78](bugs/coordinator-78.md), [coordinator-79](bugs/coordinator-79.md)). It acts on a late tip a round trip later ([coordinator-90](bugs/coordinator-90.md)).
- A coordinator that gives way to a rival that lags sends its batches once more, and pays for those that revert or that it cancels ([coordinator-41](bugs/coordinator-41.md)).
- Beyond 16 in flight, batches go in groups, and those behind one that fails cost an eighth more ([coordinator-25](bugs/coordinator-25.md)).
- After two of a far coordinator's batches have met in a block, it uses four of the Minter's blocks in five for about two minutes ([coordinator-23](bugs/coordinator-23.md)).
- At a very high base fee, a coordinator has up to 256 batches in flight, and its balance must cover them ([coordinator-21](bugs/coordinator-21.md)).
- At `max_fee_gwei`, a coordinator makes no way for a release that nearly fills the burst cap. Most such releases come sooner, but some later, and in some histories two coordinators
  had up to four times as many reverts ([coordinator-99](bugs/coordinator-99.md), [coordinator-102](bugs/coordinator-102.md)).
- While such a release is kept out, a coordinator sends no new batch from 1 s before a block is due until it comes, or is 4 s late. Smaller releases can miss that block, and with restarts a few then
  waited over 30 s. Reverts rose by a tenth, and by two thirds with wrong clocks ([coordinator-100](bugs/coordinator-100.md), [coordinator-104](bugs/coordinator-104.md)).
- If a cap stopped a batch of payouts and room has appeared since, the next batch waits for an estimate ([coordinator-42](bugs/coordinator-42.md)).
- The monitor asks twice for its evidence, which nearly doubles its requests. With three nodes of a ledger it sends each request to all, needs two of them, and can pause up to 3 s later.
  While it searches for a cursor's entry, its review of the past has one turn a minute.
- A restarted validator of the stand-in ledgers waits for both others, and each accepted transaction waits for two disks.
- After a slow vote among them, a lost round of an election takes up to 18 s ([ledgers-23](bugs/ledgers-23.md)). A block can overrun its
  deadline by 60,000,000 gas of one sender's ([ledgers-24](bugs/ledgers-24.md)).
- Their leader counts each instruction of a transaction with over 30,000,000 gas, at about 10 ns each. The largest batch takes it 0.1 to 0.2 s in all.
