# Height and lane checkpoints

**Problem.** A checkpoint used to be every lane's position, cut at the end of each height and after every K entries within it.
To know the next checkpoint, a service had to have read every entry of every lane since the cursor. A review showed what follows:
one block of 72,000 deposits stopped the bridge for good, a long backlog was read again for ever, and one capped transfer kept all
lanes' entries in memory. The sequence also depended on the confirmations and on K, so neither could ever change.

The options were compared on paper, by counting requests, gas and Minter blocks. Only the last was built.

| Option | What it gains | Why it was rejected |
| --- | --- | --- |
| Keep the one sequence, and read it forward in a window | No change to the contracts | A lane that is a day behind needs the other lanes' positions at each of that day's heights, so its cost grows with everybody's traffic |
| Store each chunk's hash and block in the outbox | Any position from state alone, in one request, with no logs | One sender in 256 would pay 44,000 more gas than it had estimated, and so fail. A reserve against that is a guess about gas prices |
| Sign each lane on its own, at the end of each block and every K entries | The simplest rule, and independent of confirmations | Whoever wins the Minter's blocks could deliver lane 0 and starve the others. At peak it would have 10.3 checkpoints for every 12 blocks, and with 2 s source blocks more checkpoints than blocks. A transaction by which an honest coordinator demands a lane fixes that, but each variant let an attacker void honest batches |
| **Height checkpoints and lane checkpoints** | See below | |

**Decision.** A *height checkpoint* is all that is final at one height. It is read from the contract's state at three blocks, and only
recent ones are ever needed. A *lane checkpoint* is one lane's position at a multiple of K, with zeros for the other lanes. It depends on
nothing but the lane, so a signer can start anywhere, and a backlog is delivered by lane checkpoints until the newest height checkpoint
is within reach. The digest and the arguments of `deliver` did not change.

K moved to the destination's inbox, because it is that ledger's transaction which a checkpoint must fit, and signers already read
the destination. A smaller K makes signers sign what is waiting again, and every earlier signature stays true.

**The rule against wasting the Minter's block** no longer has any state. The old one marked a lane "behind" when a cap stopped it, and
the mark outlived the cap, which let a hog have good deposits refunded (finding B7). Now a delivery of fewer than K/2 entries must bring
every lane to every checkpoint that it presents, unless the caps leave no room for that lane's largest transfer. The exception for K/2
entries exists because three lanes can each be just short of a lane checkpoint, and together not fit a transaction. Some subset of them
then always has between K/2 and K entries. A hog has one height checkpoint for each source block and one lane checkpoint for every K
entries, which is about 9 of every 12 blocks at peak. The Vault has no block to waste, so it has no such rule.

## Finding an entry by its number

`Queued` and `Delivered` are indexed by lane and by chunk of 64 entries, so a query names what it wants and its reply is bounded. A chunk
of 64 lets a signer read one entry in eight, and keeps a page of 64 chunks near 5 MB. Each event also repeats the lane's previous count,
value, hash and block. The block fits in the storage word that already held the count, so it costs a sender only the 32 bytes in the log.

`bridge.LaneReader` reads forward from the last entry that it saw, or searches backward from the tip in up to 16 ranges at once, and follows
the logged block over any idle stretch. In its tests, following a lane costs one round trip after a gap of 0 to 50,000 blocks, and a search
over three idle stretches costs 5 round trips whether they are 10,000 or 80,000 blocks long. A first version asked only for the first chunk
when it searched backward, and took 13.

What still grows is a search through *busy* blocks: one round trip for every 32,000 blocks since the entry. That is three for a transfer that
has waited a day on Brindle, but about a thousand for one that is a year old, which only a look-up without the API would ask for. Pointers to
every 256th and 65,536th entry would also have fitted the word, but following them one at a time is no faster than that search.

A batch now logs one event for each run of entries in the same lane and chunk, in the order given. Sorting a batch by lane would have saved a few
more logs, but clients could then no longer pair their orders with the logs by position.

## The signer

**Problem.** The signer mirrored every unsettled entry. It read a block's logs whole, made three requests for each block
in turn, and read a backlog backward before it signed anything. So a large block, a distant node or a long backlog each
stopped it.

**Decision.** It now holds no entries, and has three loops for each direction.

- `Step` keeps a window of headers and outbox states, by block hash. The states that a new head makes final were read at
  earlier heads, so it signs and publishes first, and then makes one request for the new block. A gap costs one round
  for its headers and one for their states. It signs the last 32 heights too, because a quorum needs signatures of the
  same height and signers do not all see every head.
- `ReadLogs` finds the positions of lane checkpoints, usually before they are final. It reads one chunk for each.
- `Settle` reads the destination's cursors, checkpoint size and epoch.

| Question | Choice | The alternative, and why not |
| --- | --- | --- |
| Where are logs read? | In a loop of their own | At the end of `Step`, a query that hangs for 15 s would hold up the next 15 heads |
| Which cursor does the lane window follow? | The one at the destination's head, in both directions | The final cursor trails by 32 Ashgrove blocks, which at four times peak is 1,150 checkpoints: more than the window |
| How is the record checked after a gap? | By the hash of the newest block that was final when it was written | The state is pruned. Finding the entries in the logs costs a search that grows with the gap, so it is kept for when a reorg has replaced that block |
| Does a replaced block halt the signer? | Only if the signed entries changed | A reorg deeper than lane 0 allows is harmless while lane 0 is idle, and a halt lasts until a repair |

These were decided by reasoning, and the alternatives were not built.

**What a log is trusted for.** The mirror folded every log to the contract's hash. A signer that reads one chunk in eight
cannot, so a lane checkpoint is the word of the signer's own node, as the state always was. A missing log leaves a
position unknown, so it can only delay, and the feed reports it. An altered log is caught only if the next log was read too, or if it ends the lane. The
realistic danger is an honest node on an orphaned branch behind a load balancer. So a log's block hash must be in the window,
both when it is read and when it is signed. For an older block, the node must give the same hash for that number.
Without the fold, a proxy that answers every call from its newest state would also have gone unnoticed, so a state must
not name a later block than its own.

**Measured** by `TRESTLE_SCALE=full go test -v -run TestScale ./internal/services/signer`, behind a provider's limits. Times are
those spent waiting for the node, and leave out the processor's.

| Case | Result |
| --- | --- |
| A new head, with its height and lane checkpoints | No request before the signatures, and one after |
| A block of 200,000 transfers, 500 ms a request | Read in 7.5 s and 15 requests, before it was final. The largest reply was 4.9 MiB |
| A block every 250 ms for an hour, the node 200 ms away each way | At most 1.75 s behind (0.5 s at 100 ms each way) |
| A wiped signer behind 3,000,000 entries, 128 states, 50 ms a request | First lane checkpoint after 0.6 s, and all after 25 s, in 459 KB |
| One transfer waits a day while lane 0 flows | It holds 200 KB after 500 s, and 216 KB after 86,400 s |
| A year-old bridge with a billion transfers, and an old record | Signing after 0.55 s and 72 requests |

Before each log was checked against its successor (9fa81e2), the large block took 4.5 s, the lag was 0.95 s and the backlog
took 18 s. That version signed whatever an altered log said if the log ended its chunk.
