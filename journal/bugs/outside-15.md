Status: fixed
Test: go test ./internal/services/api -count 1 -run '^TestOneLateNodeLeavesAReplicaCurrent|^TestANodeThatIsAheadAndThenHangs'

# One late node of three could put a replica behind

**How it showed.** It broke N8. In a model, two nodes of Brindle are prompt and honest, and the third serves each request 0.75 to 0.95 s late. Every second block comes 300 ms late.
The replica then says "it has indexed Brindle to block 8, and its nodes are at 10", which makes look-ups a 503. It costs availability, and no wrong answer was seen.

**Cause.** `ethrpc.Current` already has a view from the two prompt nodes, and waits up to 1 s more for the third. If that one's head is by then two blocks past theirs,
`isAncestor` asks the late node itself to link them, with up to four requests in turn. Only `askTimeout`, 3 s, ends that, and a replica is behind after 2 s. That path is by reading.
With those requests cut off after 100 ms, as an experiment, none of the 480 cases below failed. By reading, a liar can do it at will, by claiming a head two blocks ahead and then stalling.

**How it was found.** 480 cases of 20 s in simulated time, with the real indexer and contracts. The third node was 0 to 3 s late in heads, headers, calls and logs, from one of four moments, with or without old state.

- Six failed, all with uneven blocks and a delay of 0.75 to 0.95 s before the request was served. Old state made no difference to any case.
- None failed with even blocks, with old state alone, or with a delay of up to 0.6 s or of 1.5 s or more.
- In further cases the two sound nodes were 250 ms away each way. A third that was 0.6 s late or more then always put the replica behind, and one that was 0.3 s late never did.
  By reading, the wait for it and the round trips add up to over 2 s.

**The run that led here is not explained by it.** At ee10c79, in the story `deceit`, api-1 gave two 503s within 0.2 s: "it has indexed Brindle to block 63, and its nodes are at 64", and then 65.
Those blocks were 1.4 and 0.5 s old. One of its nodes gave old state. [The run at 1534fac](../outside-runs.md) had the same symptom, and was not traced.

- The load average was in the hundreds. Just before, the recorder's requests to both replicas took 850 ms, which is under the 1 s at which it notes a stall. Its requests for two validators' heads took over 550 ms.
- All three of api-1's nodes are reached through threads of the recorder's process, so the other two are not known to have been prompt. api-2 does not use the liar, and was itself still at block 64 over 0.6 s after 65 was made, though it gave no 503.
- api-1 next indexed block 64 alone. The cause above needs a node two blocks ahead of the others within a second, which fits that poorly.
- So a lack of CPU is the likelier cause, but that is not shown. The record has no times of the replica's own requests, and its log has nothing for that minute.

A later look at the record found the recorder's process starved at that moment. Its 200 ms pauses between questions for a head took 890 ms, and it logged nothing in three stretches of 220 to 360 ms. As an experiment at f22fcdc,
the whole process, proxies and all, was stopped twice for 0.7 s. That put api-1 behind in 3 tries of 20, once with a 503 of the same wording, and once with no stall noted. It did so with and without the lie, and never to api-2.
With only the main thread stopped, or nothing, api-1 was never behind in 20 tries each. So starved proxies are enough to give the symptom. That they did so in that run is likely, and cannot be shown from its record.

**Fix.** `ethrpc.Current` asks for each link beside the other requests, and waits no more than 1 s once it has a view. A later head that is not linked by then counts as its node's claim, as a linked one does:
it can put the replica behind, so that near nodes which lag do not outvote a far one, but it gets no vote on what is indexed. While the replica waits for a node that is over 150 ms late, it indexes what the others have.

**Test.** The model with uneven blocks, with far nodes, and with a node that gives a head two blocks ahead and then hangs. All three failed without the fix. None uses real connections, and the bug was never shown on real processes.

**Cost.** A slow node that is over 2 s ahead on another branch now puts the replica behind, until the ledger has passed two of its blocks by. By reading, a liar could already do that.

**Tried against it.** 3,000 random sets of three to five nodes, with forks and delays: more than half always had the shared block. Two near nodes that lag, beside a far one.
A third node from 0 to 3 s late, with the others up to 225 ms away each way, never put the replica behind. At 260 ms three sound nodes do, since four round trips then take over 2 s, and at 240 ms a late one can tip it.

A second reading played 36 liars for 150 s each, which invent heads 2 to 1,000 blocks ahead, and link them or hang. None had a block indexed. Each put the replica behind until it was distrusted, for 3 to 44 s, and never again.
Two liars that use true blocks were never distrusted ([api-75](api-75.md)). By reading, `indexEarly` indexes only a header that most nodes give, and takes no blocks back for a lower one. It was not run during a reorg.

**A large block.** In two later runs with full blocks on Ashgrove, 8 and 12 questions got a 503 while a replica indexed a block of about 6,000 events, on an overloaded machine ([outside-14](outside-14.md), [outside-12](outside-12.md)).
Neither this fix nor api-75's makes that likelier in a model. It had 100 cases: a block that takes 0.5 to 4 s to read, one node 0 to 4 s late, and nodes that get the block up to 0.6 s apart.
The replica was never behind for longer than at f22fcdc, beyond one step of 10 ms. With prompt nodes the times were the same, and beside a late one up to 0.85 s shorter.
A replica that is merely slow is behind by the manual's rule, that a block has waited 2 s. It counts from its last look at the nodes, which can be half a second before the block, so 1.7 s was enough in some cases.
`TestALargeBlockPutsAReplicaBehindOnlyIfItIsSlowToIndex` keeps six of them. The model has no cost of CPU, and those runs were not traced, so how long their blocks took is not known.
