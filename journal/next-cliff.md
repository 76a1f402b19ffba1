# The next cliff

After every step had been given [a bound](step-costs.md), a second reading looked for costs that still grow, and for wrong
answers that a limited, lagging or faulty node can cause. It covered `LaneReader`, `ethrpc`, the signer, the feed's reader,
the monitor, the audit, the repair, the indexer's reading of logs and most of the Go client. [A later review](#the-coordinator-the-admin-commands-the-api-and-the-sdk)
read the coordinator, `txmgr`, the admin commands, the API's handlers and the SDK. Neither covered the monitor's judges.

## Fixed

Each of these was first reproduced by a test.

- **A missing `Skipped`, `Parked` or `Voided` log** made the client report a transfer as credited, and could let a forged refund
  or debt outlive a repair. The first fix (6ef4532) had the audit pair each credit with a log of the token, and fall back on
  Brindle's outbox or the Vault's state. That took 250 lines, left a gap in old epochs and did nothing for the client. Receipts
  were no use, because a thief can make one too large to fetch. Now `Delivered` has a mask of the entries that were not credited,
  and the one decoder refuses logs that disagree with it. With a result from `_settle`, the mask added 120 gas to a mint and 250
  to a release, so it is gathered in transient storage instead, for 7 and 70.
  The audit's pairing and the index's count of refunds are gone. A node that also alters the mask still succeeds, as one that lies about state would.
- **A missing or lagging `DebtPaid` log** made the client show a paid debt as owed, and could make a repair void a true debt.
  The search for a payment also took 82 rounds for a debt that had stood for a year. The creditor's storage slot now holds the
  number of payments and the block of the last, and each `DebtPaid` names the block before, across a handover too. The block
  alone would not do, because a debt can be paid, parked again and paid again within one block.
- **An altered log at the end of a chunk.** Only the next log contradicts it, and the signer did not read that chunk, so it
  signed a false lane checkpoint. Since 9fa81e2 it reads the following run too, which can cost one more round trip.
  A node that alters two logs consistently still succeeds. Folding every entry would catch that, at a cost that grows with the
  backlog, and such a node could as well falsify the state. The monitor would have paused an honest bridge over such a log, so it
  now uses the same reader. That adds one round trip to a step that has to read the last log of a chunk.
- **Rate limits.** At five requests a second, a round of 128 requests failed, because some lost all six retries to the others.
  A request now goes on for up to a minute while others are being answered, and still fails within seven seconds if none is.
  A rate-limited probe also used to close the WebSocket, with every request on it.

## What stays

These were found by reading, and were not measured.

| What | Its bound |
| --- | --- |
| The client's probes name no chunk | A probe is made only if it expects at most 1,000 entries. One that hits a flood is ignored, but a reply over 64 MB closes the WebSocket, and that call may have to be repeated |
| The status of a paid debt walks back through the creditor's later payments | At most one round for each of them, and no more than for a search of those blocks |
| The monitor's and the full audit's queries for the token's logs have no chunk | They shrink to one block, whose gas limit bounds the reply. An unreadable block is reported and skipped. Each attempt can hold a monitor's step for the 15 s of a request's timeout, but only while it catches up on pruned blocks |
| While a forged debt stands, the audit reads the Vault's payments of debts since | The incident |
| After a repair that voided a true debt, the audit searches that creditor's logs backward | The creditor's last payment, or else the bridge's age |
| Confirmations deeper than a node's state | The monitor is blind and says so, and a restarted signer waits. `trestle doctor` reports it, but the contract accepts such a setting |
| A round of `LaneReader` is lost if one of its queries fails | 16 queries. The rounds before it are kept |
| A slow request is sent to the next node after a second | One copy for each configured node |

## The coordinator, the admin commands, the API and the SDK

This review read `internal/services/coordinator`, `internal/chain/txmgr`, `internal/tools/admin` (only the loops of `settings.go` and `safe.go`),
the handlers in `internal/services/api` with the index's main queries, and `sdk/src`, and compared them with [step-costs](step-costs.md).
**Everything below was found by reading, and was not measured.** The most serious comes first. Three causes in the first three rows
are now fixed: a cursor's `Final` heights are checked, the SDK bumps a fee only when it was too low, and `pause` does not wait for its key.
The rest of the table stays.

The review saw no way to a wrong transfer. The coordinator's windows, signature pool, pending batches and receipts have the
stated bounds, as do the API's pages, signature tallies and table of clients.

| Where | Trigger | Effect |
| --- | --- | --- |
| `api/stream.go`, `index/changes.go` | A stream has an `address`, which no index serves, so a read scans every row of its blocks. `checkPoint` does not check the cursor's `Final` heights, so anyone can set them to zero | The stream escapes the limit of 100,000 blocks, and scans all past deliveries, up to 250 blocks of each ledger in a read with no deadline. All streams of `/v1/events` share two readers, so a few such streams can delay the rest. Look-ups keep their other database connections |
| `sdk/src/transact.ts` | A local account's `sendRawTransaction` keeps failing, as under a rate limit or an outage | Any such error counts as a fee bump, once a block, and the fee never falls within the call. After 16 blocks, a tip of 1 gwei has reached `maxFeeGwei`, 500 by default. The sender pays that when the node recovers, or the call fails for lack of balance |
| `admin/send.go` | The admin's or the guardian's key has a transaction stuck in the mempool, or a sent transaction cannot be bumped | Even `pause` first waits three blocks for that key, and without end if the ledger makes no blocks. After the first send, errors are not shown and there is no deadline, so the command can wait silently until it is interrupted |
| `txmgr/txmgr.go` | A pending transaction's max fee has reached `max_fee_gwei`, as it does at once when the base fee is half of that | Its tip can no longer be raised. That direction waits, with an error, until the transaction is included or dropped, or the operator raises the limit |
| `api/notfound.go` | Look-ups that find nothing | They ask both ledgers for their height, up to 100 times a second, and `node_rate` does not count that. One client can use up a hosted node's rate limit, which the indexer shares. The two requests go in turn within 2 s, so at a round trip of a second every such look-up gets 503 |
| `api/limit.go` | 25 addresses use all of `node_rate`, or 256 addresses (one IPv6 /56) hold a stream each | Others get 429 for pending transactions and for quotes with a recipient, or for streams, which have no maximum life. There is no limit on all clients' requests together, and `/v1/latency` walks up to 4,096 summaries of each ledger for every request |
| `coordinator/relayer.go` | A backlog, with a distant or slow node | `Step` sends up to 64 batches in turn while it holds the driver's lock, so it takes in no head or signature meanwhile. With the default limits that is at most about 400 releases for each round trip, and a full backlog holds a step for 50 round trips or more |
| `sdk/src/history.ts` | A sender of many batches gives no `created` | Every call reads all of that sender's batches again, with one log query each, and an error loses the progress. Each query returns all that the sender queued in that block |
| `sdk/src/actions/wait.ts`, `pay.ts` | Many payments are followed at once | Each reads all of its transaction's pages twice a second. About 100 single payments from one address reach the API's default rate limit, and are then reported late |
| `api/webhook.go` | A receiver always refuses one body, for example as too large | The body is never split or skipped, so that webhook stops. `trestle_api_webhook_failures` shows it |
| `index/snapshot.go` | A look-up of a transaction that paid a debt made of many transfers | Every page sorts all of those transfers, within the request's 8 s |
| `admin/admin.go`, `move.go` | `--wait` during a timelock, or `drained` under a finality tag | The first polls the node four times a second for the whole timelock. The second reads logs back to the tag, so it grows with the tag's lag |
