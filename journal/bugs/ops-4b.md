Status: limit
Test: go test ./internal/services/gateway/intake ./cmd/trestle -count 1 -run 'TestAnIDThatWasIssuedIsNeverDenied|UnlessItAsksForOneDisk'

# A restored snapshot that lacks only the last seconds is not noticed

**Found by** an independent reading of the fix of [ops-4](ops-4.md).

**How it shows.** A disk's snapshot or a base backup lacks payments that were acknowledged, and that no link on Brindle has followed. That is normally the last 2 to 3 s, or about two minutes if the treasury cannot send there.
The gateway runs on without them. They are unpaid, a repeat pays each once, and their IDs name no other payment. [ops-4c](ops-4c.md) fixed the other parts, so no end that was shown can be undone.
An order of that time has no note either ([yard-12b](yard-12b.md)), nor has one that 530cbd75 lost. It may have been paid, and a recovery does not bring back its key or its ID.

**Why no fix keeps the other promises.** Take two histories. In one, the machine loses power at time T. In the other, its disk is copied at T, a request is acknowledged, the machine dies before anything leaves it but that answer, and the copy is restored.
The disk, the nodes and the ledgers are the same in both, so the gateway does the same in both. That leaves three designs.

1. Stop for a recovery in both. Then no crash is survived without an operator.
2. Acknowledge only once another machine has a trace. A synchronous standby is that, and loses nothing. Without one, the only other memory is a ledger.
3. Go on in both, as now.

**The attempt.** A build held each 200 until a later link was in a block. At 20 requests a second with 1 s blocks, on a crowded machine, its p99 was 1,552 ms against 43 ms.
With Brindle's node frozen it acknowledged 0 of 40 requests against 40. Five scenarios limit that p99 to 100 ms, which no wait for a block can meet, and the outside check requires acknowledgements while a ledger is halted.
It would also save no payment, and only report the loss. It was not kept.

**A second reading confirmed the proof.** It looked for other memories. A node's mempool is design 2, and fails in the same way with a frozen node. A version in the ID would let a caller's look-up show the loss,
but an ID must outlive the database. An unlogged table is emptied by a crash as well as by a base backup. A replica that survives does notice.

**What was fixed.** An audit accepted that one disk cannot bring back what it lost, but not that the gateway then answered 404, "no such payment", nor that one disk was the default.

- `trestle init gateway` now sets up three servers under Patroni, and SQLite needs `--one-disk`.
- A well-formed ID that the database lacks gets 410 `payment_unknown`, which says that the gateway cannot tell, and to repeat the request. Only a text that is no ID gets 404. The original case passes, and both tests fail without the fix.

**An ID that proves its origin was designed, and not built.** An ID must be the same after the loss of the whole database, so it can depend on no stored secret, and a key in a hardware module gives no repeatable one.
A public check digit tells only a typing error from an ID of some gateway. The IDs that are out already have none, so they would need "cannot tell" anyway, and a third kind of ID needs a bit in tags, notes and stubs.
Doubt after an unclean start alone is not enough either: a snapshot of a stopped gateway looks like a clean start.

**What stays.** Those payments are gone until their requests are repeated, and a list or a search by key does not show them. The same holds for [a promoted standby that was behind](../noticing-a-loss.md), if its replicas stopped too.
