# What an answer claims, and how nodes are combined

## The problem
At 9d57691 a balance, a quote or an audit waited for the next block of both ledgers, to prove that its nodes were current. With 12 s blocks that took up to 12 s and 700 requests,
and the bugs [clients-24](bugs/clients-24.md) and [clients-72](bugs/clients-72.md) showed that it still proved nothing. Eight pieces of code combined nodes, each with its own rules for a node that lies, lags or hangs:
`Current`, `Agreed`, `Majority`, `Median`, `Checked`, the ranking in `Nodes`, the API's check of claims and the monitor's panel. A fix in one did not reach the others. A ninth, in `bridge.Discover`, turned up while they were being deleted.

## "This block is the newest" cannot be shown
Take any run in which a reader concludes, at time *t*, that block *B* is the newest. Make a second run in which the ledger makes and stamps each block as before,
but all that the reader hears from nodes and signers arrives *d* later, and its own clock is slow by *d*. The reader receives the same bytes at the same readings of its clock, so it draws the same conclusion.
But for *d* longer than a block time the ledger has a later block. So a reader that ever says "newest" is sometimes wrong. More witnesses change only how many things must be late together.

Even with *d* = 0, the next block can be made while the answer is on its way to the caller. So the claim was of no use either: nothing that moves money may depend on it, and the contracts check again.

## The decision
1. **An answer is true of the blocks that it names.** A caller that must see its own write passes the height of that write.
2. **`ethrpc.Behind` is the one check.** A reader below the height that it needs, or whose newest block is older than `max_head_age`, cannot tell. The clients, the API, the audit, the admin, the signer, the monitor and the doctor all call it.
   It catches a node that is stuck, and claims nothing when it passes. `eth_syncing` is no longer asked: the head's age shows the same, and hosted nodes refuse the method.
3. **`ethrpc.Quorum` is the one wrapper.** Every request goes to all the listed nodes, and ends when more than half agree. Its head is the newest block that more than half have.
   A URL that mixes branches or lagging nodes is one faulty node, so the walks over headers and the control requests that defended against load balancers are gone.

One poll serves three kinds of caller, which differ only in what they do without a majority:

| Caller | Without a majority | Why |
| --- | --- | --- |
| Whoever reports a fact, and the monitor | Cannot tell | A wrong answer is worse than none |
| A payment or a pause (`BestEffort`, `Overtaking`) | Takes the word of the nodes that are left | The contracts check the call, and a pause must get out through one node |
| The coordinator (`Eager`) | The same, after 100 ms. It starts afresh if a later reply contradicts the one that it took | P5 needs only one current node nearby |

The monitor's asking twice stays. It guards a single node against one garbled reply, where there is nobody to vote. `Ancestry` stays for the signer, which has one node, and must link a finality tag to its head before it accepts a repair.

## Measurements
The commands, from a cold start, on a light network with 12 s and 1 s blocks. Each ledger had three HTTP URLs, and the first had the fault. The two builds ran alternately, three times each, on 32 cores that were shared (load 50 to 75).
The old build's runs mostly began just after a block, so they are near its worst case. Its mean at random moments is about half of that.

| First node | `balance`, 9d57691 | now | `audit`, 9d57691 | now |
| --- | --- | --- | --- | --- |
| is sound | 3.0 to 11.5 s, 249 to 738 requests | 71 to 90 ms, 30 | 10.9 to 11.6 s, 331 to 345 | 133 to 141 ms, 45 |
| hangs | 10.3 to 10.8 s, 519 to 558 | 68 to 91 ms, 30 | 10.5 to 10.8 s, 266 to 276 | 89 to 124 ms, 45 |
| stays at block 0 | 10.3 to 11.4 s, 654 to 678 | 62 to 82 ms, 30 | 10.1 to 11.4 s, 315 to 344 | 98 to 132 ms, 45 |
| misstates every call | 10.4 to 11.4 s, 686 to 711 | 78 to 89 ms, 30 | 10.6 to 11.2 s, 294 to 323 | 161 to 281 ms, 45 |

Nearly all of the gain is from not waiting for a block. An audit that once gave no answer in 12 s beside a hanging node had been blamed on that node, but the old build is as slow with three sound ones.
By count, dropping `eth_syncing` saves one round trip for each head that is asked for, and checking the chain ID beside the first request saves one for each connection. They were not timed apart.

A loop that reads as a coordinator does, on a fake clock with 1 s blocks (`relay` in `quorum_effort_test.go`). The figures are the seconds of 120 in which it had the true, current state:

| The bad node | Beside two good ones | Beside one |
| --- | --- | --- |
| hangs, is down, lags or refuses | 120 | 120 |
| misstates the state, or has another branch | 120 | 65 |
| invents the next block | 119 | 65 |
| invents a hundred blocks | 120 | 54 |

Against one liar of two, about half is the most that any rule can give ([rpc-20](bugs/rpc-20.md)).

`lab/scenarios/failover.toml` (peak, with machines failing) was run once, on a machine under a load of 45 to 100. The p99 was 9.4 s for mints and 18.0 s for releases in the worst minute, and no coordinator started afresh.
Earlier runs on a quiet machine gave about 6.5 s and 18 to 27 s, so this shows that P5 holds, and not whether mints are slower.

`internal/chain/ethrpc` went from 4,161 lines to about 2,700, without its tests.

## What it costs
- Every listed node gets every request, except a coordinator's queries of logs. It checks those against the running hash, so they go to the quickest node alone. After a failure or a lie, all are asked for ten minutes.
- Through `At`, a read by number takes a second round trip, to see that the node still holds the block. Checking beside the read would save it, but a reorg between the two could then pass unseen.
- The head waits for nodes in turn: for their heads, and then for each height that they may share. Where several nodes are slow and others lag, that has taken just over 4 s. The old election took 2 s at most.
- A single URL that mixes branches is believed, like any single node.

## What failed
- **The head of the two fastest nodes.** A liar can vouch for each block that only one good node has yet, and then refuse to be read there. The monitor's tests went blind for five of nine liars. The old panel always took the slowest node's head, which lets
  one lagging node hold every answer back by 3 s. Now a read waits up to 3 s for a node that is about to get its block, and only after such a read does the head follow the slowest node, for ten minutes.
- **Counting any reply as a sign of life.** A watched node gives its head from memory, so one that announced blocks and hung on reads never looked silent, and was waited for in each request. Together with a wait that had no bound when one good node lacked the block,
  that made a pause take 98 to 105 s in the monitor's test, against a limit of 30. Patience now runs from when a node last answered a real request.
- **A plain vote for the coordinator.** By reading, it would go at the pace of the second nearest node, and stop beside two that lag. Both cases were on time before, so `Eager` exists. This is what is left of `Checked`: the same replies are compared, and nothing is asked twice.
- **Following a lone node that is ahead, for every sender.** On a ledger that idles, good nodes always look stale, so a liar could take over a pause. `Overtaking` does that only past the caller's `max_head_age`.
- **Falling back at once to a block that all three share.** In a reorg the two current nodes differ for a moment, and the head fell 17 s back, to that of a node that was cut off. The nodes are now asked again for up to a second first.
- **Taking turns with any node that disagrees.** One that claimed heads and could not serve them got half of the time: the loop above was served for 52 to 65 s. A node that cannot give the blocks below its head now gets no turn, and it is over 115 s.
