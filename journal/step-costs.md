# What one step costs

## Signer

Each figure is for one direction. A round is a set of requests that go out together, 32 at a time.

| Step | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| `Step`, on a new head | None before the signatures, and one after | One `status()` reply | A header and three tallies for each block of the window, and 256 height checkpoints | The window is the deepest lane's confirmations and 32 more blocks |
| `Step`, after a gap, a reorg or a start | Two rounds for a gap, and six at most | 64 headers and 64 states a round | The same | Blocks older than the window are never read, and what was read is kept by its hash |
| `Step`, checking an old record | One. If a reorg replaced its block, a `LaneReader` round in each step | One header, or a few chunks | None | The record names a block, so its age does not matter |
| `ReadLogs` | One round of logs, a second if a log's successor was not in that reply, and one of headers for blocks older than the window | 64 chunks a lane in each round, about 5 MB at worst | 2,048 checkpoints a lane, about 400 KB, and their copy in the feed | The lane window around the destination's cursor |
| `Settle` | Three for each new head of the destination | Two `status()` replies and a header | Constant | It reads only state |

Under a finality tag a step reads the head's state and the tag, and at most six older blocks. A block that has neither a recorded nor a
stored state takes two log lookups for each doubling of the entries since, at most four a lane in one call. The monitor and the
coordinator read the tagged block in the same way. Each keeps up to 16,384 heads, which take about 8 MB.

## Coordinator

Each figure is for one direction. The reads run outside `Step`, each kind one at a time, and beside the other kinds.

| Step | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| Reading the destination | One for each new head, and one for receipts | One `status()` reply, a nonce, and 64 receipts at most | Constant | It reads only state, and skips to the newest head |
| Reading the source's outbox | One for each new head, and two every 5 s for a metric | One `status()` reply, and three | Constant | The same |
| Reading a lane | One `LaneReader` round | 4,096 entries, about 5 MB at worst | 40,000 entries a lane, about 5 MB | The window after the cursor |
| A feed's reply | None | 256 KB | 1,024 signatures a feed, and 1,024 checkpoints with a quorum, and 512 that were delivered | Each feed's own space. A liar causes one failed verification at most |
| Planning and sending | One for each batch, and one more at the start, after a revert or before a fee bump | `max_tx_bytes` for each batch | 64 pending batches | The window, `max_entries_in_flight`, and 64 batches |

## API

| Step | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| `Indexer.Step`, at the head | One, for up to 32 new blocks | Seven log replies, each under 5 MB | One page of at most 12,288 entries | Each query names a lane and 32 chunks. The query for paid debts and repairs has no chunk |
| `Indexer.Step`, catching up | Three, for up to 2,000 blocks | The same | The same | The same |
| `Indexer.Step`, in a large block | One for each 12,288 entries | The same | The same, and 256 logs at a time in the last step | Pages are staged on disk. The last step's transaction takes time in proportion to the block |
| `Indexer.Step`, after a reorg | One more for a shallow reorg, and one for each 32 blocks of a deep one | Headers | 4,096 summaries | The history of summaries |
| Reading governance | Two a second at most | One `status()` reply, and 8 logs | 64 changes of 2,000 characters | The contract's limit on pending changes |
| A look-up | None, or one before "not found" | None | A page of 100 transfers | Database indexes and cumulative values |
| A stream or a webhook | None | 250 facts of each ledger | The same | Its queue is a cursor. With an address, a read [scans whole blocks](next-cliff.md#the-coordinator-the-admin-commands-the-api-and-the-sdk) |

## Audit and repair

These are commands, so a row is a whole run. [audit-at-any-age](audit-at-any-age.md) has the measurements.

| Run | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| An honest bridge | About 25 | One chunk for each lane with entries in flight | Constant | A lookup adds a round for every 32,000 busy blocks that the cursor is behind |
| After a divergence, and a repair's plan | One for every 4,096 deliveries since, and about ten more | 5 MB a reply at worst | The deliveries since the divergence | The incident |
| The same, with an invented delivery | One more for every 4,096 entries waiting in that lane | The same | The same | That lane's backlog, which is read and not kept |
| After earlier repairs | Those of every incident, and two for each repair and each resume | A plan for each repair call, 55 KB at most | The plans, and the deliveries of each incident | The number of repairs, and not the time since |
| `--full` | One for every page of a lane or of the token's logs | 5 MB a reply for the bridge's logs | One page of each lane | It saves its place every 5 s |

## Admin, endorse, deploy and doctor

These are commands, so each figure is for one run on one ledger. `repair` and `resume` add the cost of an audit.

| Command | Round trips | Bytes | What bounds it |
| --- | --- | --- | --- |
| A change of a setting or a role | Four or five, and those of its transactions | Two `status()` replies | It reads only state |
| `status` | Five, and two rounds of logs | One log for each change | 64 changes, each of which names its block. If that log cannot be read, the change is listed by its function |
| `drained` | Four | Two `status()` replies | It reads only state, except that under a finality tag it also reads the `Closed` logs since the tag |
| `close`, `hand-over`, `endorse hand-over`, and the doctor's check of the code | About twenty, and one for each earlier move | Four contracts' code, and the block that created the end | The size of that one block |
| `deploy`, run again | A search back to the creation, or one block once the file is written | The same block | The time since the first run |
## Monitor

Each figure is for both ledgers, which are read together.

| Part of a step | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| New heads | Two, or three if heads were skipped. A start takes six, and a reorg four | The status, the reserve and the roles, which are 11 KB with a full schedule. One status for each of at most 32 skipped blocks | 4,096 blocks' tallies for each ledger, about 4 MB each | Only state is read, and a longer gap counts as a reorg |
| Lookups | None for a cursor at the end of a known block. Otherwise one, or two | A `LaneReader` round for each lane, and 32 old states if logs fail | 512 claims for each inbox, and 64 runs for each lane | Entries are read by chunk |
| The pause | Two, and one for each refused bid | Constant | Constant | Ten bids |
| Evidence, once for a finding | Up to four | Four chunks of each ledger | Five examples | One finding in a step |
| The review | Up to three, and one more for a delivery that looks early | 64 chunks and 12 headers for each lane | 64 deliveries for each lane | It follows block pointers, and saves its place after each page |
| Missed backing, alongside the review | Two, or three on a pruned node | Three states, or the vault's outflows in 1 to 256 blocks | One reply | The range shrinks to one block, whose gas limit is the only bound |
## Clients

| Step | Round trips | Bytes | Memory | What bounds it |
| --- | --- | --- | --- | --- |
| Checking a reference | Two, or five if it is paid. One more for each 16 of the sender's batches, or for each if they are many hours apart | The sender's own batches | 16 batches, and the list of one round's | The sender's history. It is read once in a call, and then only what is new |
| The checks before sending | Two, and one for each 32 recipients | Two `status()` replies | Constant | They read only state |
| `Status` of a waiting transfer | About five, and a search for the front of the lane | A receipt, two chunks and a page of each feed | The same | Each `Queued` event has the cumulative value, so the backlog is never read |
| Finding an entry or its delivery by number | One to three if it is recent. 7 to 11 among a billion in a year | Under 1.2 MB in those runs | One page | Random probes narrow the blocks about eightfold in each round. A lane that idles for hours costs a round for each burst since: 30 for 25 bursts |
| `Status` of a debt | One, and at most one more for each payment to the creditor since | The creditor's payments since | The same | The Vault names the last payment, and each payment names the one before |
| `Status` of a voided transfer | One for each repair since, and a page for each 4,096 entries rewound | The incident | The incident | Repairs point to each other |

`Wait` repeats `Status` on each new block. A probe is the one log query that names no chunk. Its blocks are random, so its
expected size follows from the lane's average density, whatever an attacker puts into any one block, and a probe that fails is ignored.
